"""A federation and its rounds, made with the commands of the guides and nothing of the lab."""

import csv
import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime, timezone

from .board import Invalid

OPTIONS, SEATS, COMMENT_BYTES = 5, 2, 20
# The constituencies of a meeting, and how many local questions each has.
REGIONS = {"North": 1, "Coast": 0, "Isles": 1}
EMBARGO_MS = 4000
MEETING = """
    [[question]]
    title = "Do you agree?"
    options = ["For", "Against", "Abstain"]
    carried_by = "at least 1/5 of the roll"
    quorum = "50%"
    [[question]]
    title = "Should the office move?"
    options = ["For", "Against", "Abstain"]
    carried_by = "more than 1/6 of the roll"
    only_in = ["North", "Isles"]
    [constituency."Isles"]
    fewest_ballots = 2
"""
# The guides bound none of the steps that set a round up.
SET_UP_S = 120
# A hundred commands may run at once, and each would start a thread for every core.
FEW_THREADS = os.environ | {"TOKIO_WORKER_THREADS": "2", "RAYON_NUM_THREADS": "2"}


def now_ms():
    return round(1000 * time.time())


def sleep_until(ms):
    time.sleep(max(0, ms - now_ms()) / 1000)


def each(function, values):
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(function, values))


class Federation:
    def __init__(self, parmix, folder, first_port, servers, witnesses, tolerate):
        self.parmix, self.folder, self.servers, self.tolerate = parmix, folder, servers, tolerate
        self.nodes = range(servers + witnesses)
        self.processes, self.backups, self.crashes = {}, {}, []
        for node in self.nodes:
            port = first_port + 3 * node
            where = ["--host", "127.0.0.1", "--port", port, "--url", f"http://127.0.0.1:{port + 2}"]
            self.must(folder, "init", self.home(node), "--name", node, *where, *["--witness"] * (node >= servers))
            settings = self.home(node) / "node.toml"
            settings.write_text(f"threads = 2\n{settings.read_text()}\n[port]\nbundles_from = ['127.0.0.1/32']\n")
        files = [f"nodes/{node}/public.json" for node in self.nodes]
        plan = f"name = 'Test'\ntolerate = {tolerate}\nservers = {files[:servers]}\nwitnesses = {files[servers:]}\n"
        (folder / "federation.toml").write_text(plan)
        made = ["--federation", "federation/federation.json"]
        made += ["--id", self.must(folder, "federation", "federation.toml")["federation"]]
        each(lambda node: self.must(folder, "join", self.home(node), *made), self.nodes)

    def home(self, node):
        return self.folder / f"nodes/{node}"

    def run(self, cwd, *words, typed=""):
        """A command's times, its exit code, its last line of JSON and its errors."""
        sent_ms, command = now_ms(), [self.parmix, *map(str, words), "--json"]
        how = {"cwd": cwd, "env": FEW_THREADS, "input": typed, "timeout": 5 * SET_UP_S}
        done = subprocess.run(command, capture_output=True, text=True, **how)
        said = {}
        with suppress(ValueError, IndexError):
            said = json.loads(done.stdout.splitlines()[-1])
        line = {"sent_ms": sent_ms, "done_ms": now_ms(), "code": done.returncode, "said": said}
        return line | {"error": done.stderr[-300:] if done.returncode else ""}

    def must(self, cwd, *words, typed="", waits=False):
        """A step of the guides. With `waits`, it is repeated until nodes have started or heard from their peers."""
        deadline = time.monotonic() + SET_UP_S
        while (line := self.run(cwd, *words, typed=typed))["code"]:
            if not waits or time.monotonic() > deadline:
                raise Invalid(f"parmix {' '.join(map(str, words))} exited with {line['code']}: {line['error']}")
            time.sleep(0.2)
        return line["said"]

    def start(self, node):
        with open(self.folder / f"node-{node}.log", "ab") as log:
            self.processes[node] = subprocess.Popen([self.parmix, "serve", self.home(node)], stdout=log, stderr=log)

    def stop(self, node):
        if process := self.processes.pop(node, None):
            if process.poll() is not None:
                self.crashes.append(node)
            process.kill()
            process.wait()

    def pause(self, node, paused):
        self.processes[node].send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    def restore(self, node, rounds):
        """Loses the node's folder, and makes another from its backups of these rounds."""
        copies = self.folder / f"backups/{node}"
        shutil.copytree(self.home(node) / "backups", copies, dirs_exist_ok=True)
        shutil.rmtree(self.home(node))
        for round in rounds:
            file, key = copies / f"{round.id}.backup", self.backups[node, round.id]
            self.must(self.folder, "restore", self.home(node), file, typed=key + "\n")
        (self.home(node) / "backups").mkdir(exist_ok=True)


def moment(ms):
    return f"{datetime.fromtimestamp(ms // 1000, timezone.utc):%Y-%m-%d %H:%M:%S}[UTC]"


def copy(source, target, *names):
    for name in names:
        shutil.copy(source / name, target)


class Round:
    """An organiser's folder. The first issuer works there, and a second in a folder of its own."""

    def __init__(self, federation, name, members, issuers=1, regions=None):
        """With `regions`, each member's by id, it is a meeting: with rules, paper, an embargo and comments apart."""
        self.federation, self.name, self.members, self.regions = federation, name, members, regions or {}
        self.folder, self.id = federation.folder / "rounds" / name, None
        self.desks = [self.folder, self.folder / "second"][:issuers]
        self.desks[-1].mkdir(parents=True)
        rows = (f"{id},{self.regions.get(id, '')}\n" for id in map(str, range(1, members + 1)))
        listed = "id,region\n" + "".join(rows)
        for desk in self.desks:
            (desk / "members.csv").write_text(listed)

    def must(self, *words, **how):
        return self.federation.must(self.folder, *words, **how)

    def propose(self, approve_by_ms, open_ms, cutoff_ms, title=None):
        """Proposing again with another title replaces the round."""
        self.open_ms, self.cutoff_ms = open_ms, cutoff_ms
        meeting = f"""
            constituency_column = "region"
            results_by_constituency = true
            paper_ballots = {self.members}
            embargo_until = "{moment(cutoff_ms + EMBARGO_MS)}"
        """
        (self.folder / "round.toml").write_text(f"""
            title = "{title or self.name}"
            help = "Ask the secretariat."
            federation = "{self.federation.folder / "federation"}"
            members = "members.csv"
            member_count = {self.members}
            ballot_page = "https://vote.example/"
            checker_page = "https://check.example/"
            printed_letters = false
            issuer = "The secretariat"
            {'second_issuer = "The scrutineers"' if self.desks[1:] else ""}
            approve_by = "{moment(approve_by_ms)}"
            open = "{moment(open_ms)}"
            cutoff = "{moment(cutoff_ms)}"
            {'closing_period = "4s"' if cutoff_ms - open_ms < 10_000 else ""}
            auto_extend = "off"
            fewest_ballots = 1
            late_members = {self.members}
            reissues = {2 * self.members}
            comment_bytes = {COMMENT_BYTES}
            {meeting if self.regions else 'comments = "together"'}
            [[question]]
            title = "Who?"
            options = {[f"Candidate {option}" for option in range(OPTIONS)]}
            rank_up_to = {OPTIONS}
            seats = {SEATS}
            {MEETING if self.regions else ""}
        """)
        for second in self.desks[1:]:
            self.must("propose")
            copy(self.folder, second, "round.toml", "for-second-issuer.secret")
            self.federation.must(second, "issuer", "second")
            copy(second, self.folder, "roll.bin", "roll.json")
        self.id = self.must("propose", typed="yes\n", waits=True)["round"]
        self.manifest = json.loads((self.folder / "manifest.json").read_bytes())

    def approve(self, node):
        said = self.must("approve", self.federation.home(node), "--round", self.id, typed="yes\n", waits=True)
        self.federation.backups[node, self.id] = said["backup"]["key"]

    def send_letters(self):
        """Notes each member's voter number and codes, by their id."""
        for second in self.desks[1:]:
            copy(self.folder, second, "manifest.json", "register.json")
        self.numbers, self.codes = {}, {}
        for desk in self.desks:
            self.federation.must(desk, "invite", waits=True)
            with open(desk / "letters/credentials.csv", encoding="utf-8-sig") as file:
                for row in csv.DictReader(file):
                    self.numbers[row["id"]] = int(row["voter_number"])
                    self.codes.setdefault(row["id"], []).append(row["code"])

    def on(self, node):
        return self.federation.home(node) / "rounds" / self.id
