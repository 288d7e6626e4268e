#!/usr/bin/env python3
"""Times the organiser's and the desk's commands on a long list of members, and checks the letters.

usage: long_list.py list FILE MEMBERS      writes a list as a register would export it
       long_list.py run PARMIX FILE        runs a vote with that list in a folder beside it, on four local nodes

Each step prints its wall time, its CPU time and its peak memory. See journal/a-roll-of-52-million.md.
"""

import argparse
import csv
import json
import os
import random
import subprocess
import tempfile
import time
from multiprocessing import Pool
from pathlib import Path

BLOCK_ROWS = 100_000
# Uneven, as real districts are: the largest has about twenty times the members of the smallest.
DISTRICTS = [f"District {number}" for number in range(1, 401)]
WEIGHTS = [1 / (20 + number) for number in range(400)]
GIVEN = "Anna Jürgen Ayşe Lukas Sofía Mehmet Hans-Peter Zoë Katarzyna Wei Renée Maximilian".split()
FAMILY = "Müller Schmidt Yılmaz O'Brien Kowalska Schröder Nguyễn Fischer Weiß Hoffmann Rossi Becker".split()
STREETS = "Hauptstraße Bahnhofstraße Lindenweg Goetheplatz Kirchgasse Mühlenweg Parkallee".split()
TOWNS = "Berlin München Köln Lübeck Görlitz Aachen Saarbrücken Kassel".split()
SAMPLES = 40
PLAN = """title = "Social election"
help = "Ask the secretariat."
ballot_page = "https://vote.example/"
checker_page = "https://check.example/"
constituency_column = "district"
lowest_turnout = "20%"
open = "in 0s"
cutoff = "in 10h"
printed_letters = {printed}
member_count = {members}
{second}
[[question]]
title = "Which list?"
options = ["A", "B", "C"]
"""


def block(span: tuple[int, int]) -> bytes:
    dice, lines = random.Random(span[0]), []
    count = span[1] - span[0]
    columns = [dice.choices(values, k=count) for values in (GIVEN, FAMILY, STREETS, TOWNS)]
    for row, given, family, street, town, district in zip(range(*span), *columns, dice.choices(DISTRICTS, WEIGHTS, k=count), strict=True):
        # A permutation, so the ids are distinct and in no order.
        number = 1_000_000_000 + int(row) * 2_654_435_761 % 2**32
        address = f'"{street} {number % 200 + 1}, Flat {number % 9}"' if number % 10 == 0 else f"{street} {number % 200 + 1}"
        email = f"m{number}@mail.example" if number % 3 else ""
        lines.append(f"{number},{given} {family},{address},{number % 99_999:05},{town},{email},{district}\r\n")
    return "".join(lines).encode()


def write_list(path: Path, members: int) -> None:
    with path.open("wb") as file, Pool(len(os.sched_getaffinity(0))) as pool:
        file.write(b"id,name,address,postcode,town,email,district\r\n")
        for text in pool.imap(block, [(first, min(members, first + BLOCK_ROWS)) for first in range(0, members, BLOCK_ROWS)]):
            file.write(text)


class Commands:
    def __init__(self, parmix: Path, cores: str) -> None:
        self.start = ["taskset", "-c", cores, str(parmix)]

    def run(self, folder: Path, *words: str, label: str = "") -> Path:
        """Returns the file with its output. With a label, it prints what the command cost."""
        output, began = folder / "output", time.monotonic()
        with output.open("wb") as out, tempfile.TemporaryFile() as errors:
            child = subprocess.Popen([*self.start, *words, "--json"], cwd=folder, stdin=subprocess.PIPE, stdout=out, stderr=errors)
            assert child.stdin
            child.stdin.write(b"yes\n")
            child.stdin.close()
            _, status, usage = os.wait4(child.pid, 0)
            if status:
                errors.seek(0)
                raise SystemExit(f"parmix {words[0]} failed: {errors.read().decode()[-1500:]}")
        if label:
            wall, cpu = time.monotonic() - began, usage.ru_utime + usage.ru_stime
            print(f"{label}: {wall:.2f} s, {cpu:.2f} s of CPU, {usage.ru_maxrss // 1024} MiB", flush=True)
        return output


def set_up(commands: Commands, root: Path, first_port: int) -> list[str]:
    nodes = [f"node{node}" for node in range(4)]
    for port, node in zip(range(first_port, first_port + 12, 3), nodes, strict=True):
        commands.run(root, "init", node, "--name", node, "--host", "127.0.0.1", "--port", str(port), "--url", f"http://127.0.0.1:{port + 2}")
    (root / "federation.toml").write_text(f"name = 'Test'\ntolerate = 1\nservers = {[f'{node}/public.json' for node in nodes]}\nwitnesses = []\n")
    federation = json.loads(commands.run(root, "federation", "federation.toml").read_text().splitlines()[-1])["federation"]
    for node in nodes:
        commands.run(root, "join", node, "--federation", "federation/federation.json", "--id", federation)
    return nodes


def count_lines(path: Path) -> int:
    return int(subprocess.check_output(["wc", "-l", path]).split()[0])


def check_letters(commands: Commands, vote: Path, members: int) -> set[str]:
    """Each member has a line. Links from all over the file can vote, and the desk finds that under their ids, which it returns."""
    letters, numbers = vote / "letters/credentials.csv", {}
    assert sum(page.read_bytes().count(b"<section>") for page in letters.parent.glob("*.html")) in (0, members)
    assert count_lines(letters) == members + 1
    with letters.open("rb") as file:
        for sample in range(SAMPLES):
            file.seek(letters.stat().st_size // SAMPLES * sample)
            file.readline()
            cells = next(csv.reader([file.readline().decode()]))
            numbers[cells[0]] = int(cells[9])
            commands.run(vote, "submit", cells[7], "--answer", "A", "--receipt", f"receipt-{sample}")
    commands.run(vote, "issuer", "look-up", next(iter(numbers)), label="look-up of one")
    found = map(json.loads, commands.run(vote, "issuer", "look-up", *numbers).read_text().splitlines())
    assert {line["id"]: line["voter_number"] for line in found if line["state"] == "voted"} == numbers
    return set(numbers)


def hold_vote(commands: Commands, root: Path, args: argparse.Namespace, nodes: list[str]) -> None:
    vote, second, members = root / "vote", root / "second", count_lines(args.file) - 1
    for folder in (vote, second):
        folder.mkdir()
        (folder / "members.csv").symlink_to(args.file.resolve())
        plan = PLAN.format(members=members, printed=json.dumps(args.printed), second='second_issuer = "Scrutineers"' * args.two_issuers)
        (folder / "round.toml").write_text(plan)
    if args.two_issuers:
        commands.run(vote, "propose", label="propose, up to the handover")
        (vote / "for-second-issuer.secret").rename(second / "for-second-issuer.secret")
        commands.run(second, "issuer", "second", label="issuer second")
        for name in ("roll.bin", "roll.json"):
            (second / name).rename(vote / name)
    proposed = json.loads(commands.run(vote, "propose", label=f"propose for {members}").read_text().splitlines()[-1])
    commands.run(vote, "invite", "--unapproved", label="invite")
    for node in nodes:
        commands.run(root, "approve", node, "--round", proposed["round"])
    commands.run(vote, "issuer", "look-up", "1000000000")
    voters = check_letters(commands, vote, members)
    if args.look_up_all:
        said = commands.run(vote, "issuer", "look-up", "--list", "members.csv", label="look-up of all")
        with said.open() as lines:
            assert {json.loads(line)["id"] for line in lines if '"not-voted"' not in line} == voters and count_lines(said) == members


def serve(parmix: Path, root: str, node: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen([parmix.resolve(), "serve", node], cwd=root, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def counter(server: subprocess.Popen[bytes], file: str, name: str) -> int:
    return int(Path(f"/proc/{server.pid}/{file}").read_text().split(f"{name}:")[1].split()[0])


def time_start(server: subprocess.Popen[bytes], port: int) -> None:
    began = time.monotonic()
    while subprocess.run(["curl", "--silent", "--fail", "--noproxy", "*", f"http://127.0.0.1:{port}/readyz"], capture_output=True).returncode:
        assert time.monotonic() < began + 60, "the node is not ready"
        time.sleep(0.05)
    print(f"restart of a node: {time.monotonic() - began:.2f} s, {counter(server, 'io', 'rchar') / 1e6:.1f} MB read")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(dest="verb", required=True)
    listing, running = verbs.add_parser("list"), verbs.add_parser("run")
    listing.add_argument("file", type=Path)
    listing.add_argument("members", type=int)
    running.add_argument("parmix", type=Path)
    running.add_argument("file", type=Path)
    running.add_argument("--cores", default="0-7", help="where the commands run")
    running.add_argument("--first-port", type=int, default=21_000)
    for switch in ("--printed", "--two-issuers", "--look-up-all"):
        running.add_argument(switch, action="store_true")
    args = parser.parse_args()
    if args.verb == "list":
        return write_list(args.file, args.members)

    commands = Commands(args.parmix.resolve(), args.cores)
    with tempfile.TemporaryDirectory(dir=args.file.resolve().parent) as root:
        nodes = set_up(commands, Path(root), args.first_port)
        servers = [serve(args.parmix, root, node) for node in nodes]
        try:
            hold_vote(commands, Path(root), args, nodes)
            print(f"largest node: {max(counter(server, 'status', 'VmHWM') for server in servers) // 1024} MiB")
            servers[0].kill()
            servers[0].wait()
            servers[0] = serve(args.parmix, root, nodes[0])
            time_start(servers[0], args.first_port + 2)
        finally:
            for server in servers:
                server.kill()
                server.wait()


if __name__ == "__main__":
    main()
