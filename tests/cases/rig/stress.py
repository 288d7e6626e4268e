"""Nine servers and two witnesses that a case starts itself, with the lab as their clients and their auditor."""

import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from . import program
from .strangers import Node

SERVERS, NODES = 9, 11


class Federation:
    """Unlike a rehearsal's nodes, these start a failed register again, as real ones do."""

    def __init__(self, shape, opens_in=12, settings=None):
        self.dir, self.lab = Path(tempfile.mkdtemp()), program("parmix-lab")
        self.vote, self.out = self.dir / "vote", self.dir / "out"
        # A real round has 90 minutes of `auto_extend` by default.
        shape = ["--auto-extend-s", "1800", *shape.split()]
        subprocess.run([self.lab, "workload", self.vote, *shape], check=True, capture_output=True)
        self.round = json.loads((self.vote / "round.json").read_text()) | (settings or {})
        (self.vote / "round.json").write_text(json.dumps(self.round))
        where = ["--hosts", "127.0.0.1", "--seed", "case", "--open-at", str(int(time.time()) + opens_in)]
        subprocess.run([self.lab, "rehearse", self.vote, "--out", self.out, "--prepare", *where], check=True, capture_output=True)
        self.nodes = [Node(self.out / "nodes" / str(number)) for number in range(NODES)]
        times = self.nodes[0].manifest["times"]
        self.open, self.close, self.cutoff = (times[f"{name}_ms"] / 1000 for name in ("open", "close", "cutoff"))
        self.running = {}

    def start(self, number, lies=(), before=(), more=()):
        command = [program("parmix-liar"), *(f"--as={lie}" for lie in lies)] if lies else [program("parmix"), "serve"]
        with open(self.dir / f"{number}.log", "a") as log:
            self.running[number] = subprocess.Popen([*before, *command, self.nodes[number].folder, *more], stdout=log, stderr=log)

    def start_the_rest(self):
        for number in range(NODES):
            if number not in self.running:
                self.start(number)

    def kill(self, number):
        process = self.running.pop(number)
        process.send_signal(signal.SIGKILL)
        process.wait()

    def log(self, number):
        return (self.dir / f"{number}.log").read_text()

    def status(self, number):
        code, body = self.nodes[number].get("127.0.0.1", "/v1/status")
        return json.loads(body) if code == 200 else {}

    def serves_result(self, number):
        return self.nodes[number].get("127.0.0.1", "/v1/result")[0] == 200

    def play(self, flags=""):
        with open(self.dir / "lab.log", "w") as log:
            command = [self.lab, "rehearse", self.vote, "--out", self.out, "--attach", *flags.split()]
            self.clients = subprocess.Popen(command, stdout=log, stderr=log)

    def give_own_disk(self, number, size="1g"):
        """Moves a node's folder, before its start, to a file system of its own."""
        folder = self.nodes[number].folder
        kept = folder.rename(folder.with_name(f"kept-{number}"))
        folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", folder], check=True)
        subprocess.run(["cp", "-a", f"{kept}/.", folder], check=True)

    def used(self, number):
        disk = os.statvfs(self.nodes[number].folder)
        return (disk.f_blocks - disk.f_bfree) * disk.f_frsize

    def free(self, number):
        disk = os.statvfs(self.nodes[number].folder)
        return disk.f_bfree * disk.f_frsize

    def fill(self, number):
        """Leaves no room. The kernel refuses a size below what is used, and the node may write between the two steps."""
        for _ in range(20):
            try:
                return self.resize(number, self.used(number))
            except subprocess.CalledProcessError:
                continue
        raise AssertionError(f"the disk of node {number} cannot be filled")

    def resize(self, number, size):
        subprocess.run(["mount", "-o", f"remount,size={size}", self.nodes[number].folder], check=True)
