"""Plays a round on nodes that the checker runs itself.

A rehearsal gives no operator's commands, and applies no fault once there is a result. This does both.
"""

import json
import shutil
import subprocess
import time
from contextlib import ExitStack
from datetime import datetime, timezone
from itertools import cycle
from random import sample
from socket import create_server

from .onlooker import PATIENCE_S, READERS, Onlooker
from .rehearsal import write_lines

ENCRYPTED_A_SECOND = 5000
COULD_NOT_RUN = 1
# Above the ports that rehearsals pick for themselves, and below the kernel's ephemeral ones.
PORTS = range(20_000, 30_000, 50)


def reserve_ports(held):
    """The first of a free range of ports. The last stays bound in `held`, so that no other round takes them."""
    for first in sample(PORTS, len(PORTS)):
        try:
            held.enter_context(create_server(("127.0.0.1", first + PORTS.step - 1)))
            for port in range(first, first + PORTS.step - 1):
                create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue
    raise OSError(f"no ports are free between {PORTS.start} and {PORTS.stop}")


class Operators:
    """The people who run the nodes. `commands` is what they did, for `operators.jsonl`."""

    def __init__(self, parmix, out, onlooker):
        self.parmix, self.out, self.onlooker = parmix, out, onlooker
        self.processes, self.commands = {}, []
        self.wait_until = onlooker.wait_until
        (out / "logs").mkdir(exist_ok=True)

    def start(self, nodes):
        for node in nodes:
            with open(self.out / f"logs/node-{node}.log", "ab") as log:
                command = [self.parmix, "serve", "--stop-on-failure", self.out / f"nodes/{node}"]
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)
            for line in self.commands:
                if line["do"] == "kill" and line["server"] == node:
                    line.setdefault("for_ms", self.onlooker.now_ms() - line["applied_ms"])

    def stop(self, nodes):
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.processes[node].wait()

    def kill(self, nodes):
        """Stops these nodes as a fault, which may excuse delay."""
        self.stop(nodes)
        now_ms = self.onlooker.now_ms()
        self.commands += [{"do": "kill", "server": node, "after": "open", "applied_ms": now_ms} for node in nodes]

    def wipe(self, nodes):
        self.stop(nodes)
        for node in nodes:
            [data] = self.out.glob(f"nodes/{node}/rounds/*/data")
            shutil.rmtree(data)
        self.start(nodes)

    def extend(self, servers, cutoff_ms):
        until = datetime.fromtimestamp((self.onlooker.times["open_ms"] + cutoff_ms) // 1000, timezone.utc)
        command = [self.parmix, "extend", "--until", f"{until:%Y-%m-%d %H:%M:%S}[UTC]"]
        quiet = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        running = [subprocess.Popen([*command, self.out / f"nodes/{server}"], **quiet) for server in servers]
        for server, process in zip(servers, running):
            said = process.communicate()[0]
            line = {"do": "extend", "server": server, "cutoff_ms": cutoff_ms, "ms": self.onlooker.now_ms()}
            self.commands.append(line | {"code": process.returncode, "said": said})

    def follow(self, answers=False):
        """Runs a follower that starts only now, with nothing but the manifest."""
        folder = self.out / ("answers" if answers else "followed")
        command = [self.parmix, "verify", "--follow", folder, "--manifest", self.out / "manifest.json"]
        try:
            done = subprocess.run([*command, "--json", *["--answers"] * answers], capture_output=True, timeout=PATIENCE_S)
            code, verdict = done.returncode, json.loads((done.stdout.splitlines() or ["{}"])[-1])
        except subprocess.TimeoutExpired:
            code, verdict = None, {}
        self.commands.append({"do": "follow-answers" if answers else "follow", "code": code, "verdict": verdict})
        shutil.rmtree(self.out / "followed", ignore_errors=True)


def wait_for_a_result(onlooker, clients):
    onlooker.wait_for_cutoff()
    for node in cycle(range(len(onlooker.urls))):
        if onlooker.get(node, "result") or clients.poll() is not None:
            return
        time.sleep(0.01)


def rehearse(parmix, workload, out, flags, log, scenario):
    """Returns the exit code of the clients' rehearsal."""
    members = json.loads((workload / "round.json").read_bytes())["members"]
    command = [parmix.with_name("parmix-lab"), "rehearse", workload, "--out", out]
    with ExitStack() as held:
        where = ["--hosts", "127.0.0.1", "--first-port", str(reserve_ports(held)), "--seed", out.parent.name]
        when = ["--open-at", str(int(time.time()) + 15 + members // ENCRYPTED_A_SECOND)]
        subprocess.run([*command, "--prepare", *where, *when, *flags], stdout=log, stderr=log, check=True)
        onlooker = Onlooker(json.loads((out / "manifest.json").read_bytes()))
        operators, everyone = Operators(parmix, out, onlooker), range(len(onlooker.urls))
        held.callback(shutil.rmtree, out / "nodes")
        held.callback(operators.stop, operators.processes)
        operators.start(everyone)
        with subprocess.Popen([*command, "--attach", *{"--crowded"}.intersection(flags)], stdout=log, stderr=log) as clients:
            with onlooker.watching():
                if scenario.operate:
                    scenario.operate(operators)
                wait_for_a_result(onlooker, clients)
            if clients.poll() == COULD_NOT_RUN:
                return COULD_NOT_RUN
            onlooker.stop.clear()
            print(f"wiping {scenario.wiped_after_result} at {onlooker.now_ms()} ms", file=log, flush=True)
            operators.wipe(scenario.wiped_after_result)
            onlooker.visit(everyone, READERS)
            operators.follow()
            if scenario.round().get("comments") == "apart":
                operators.follow(answers=True)
        onlooker.save(out)
        write_lines(out / "operators.jsonl", operators.commands)
        return clients.returncode
