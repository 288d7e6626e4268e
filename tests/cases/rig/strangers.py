"""A rehearsal on loopback, and a stranger's connections to its nodes."""

import http.client
import json
import multiprocessing
import os
import resource
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path

import tomllib

from . import program, threads, until
from .cluster import ANY_CERTIFICATE

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def stranger(number):
    """An address that is in no node's or member's /24."""
    return f"127.201.{number // 250}.{number % 250 + 1}"


def wait_until(moment):
    time.sleep(max(0, moment - time.time()))


def request(method, path, more=""):
    return f"{method} {path} HTTP/1.1\r\nhost: x\r\n{more}\r\n".encode()


class Node:
    def __init__(self, folder):
        settings = tomllib.loads((folder / "node.toml").read_text())
        self.folder, self.has_tls = folder, "tls" in settings
        self.ports = {name: int(address.split(":")[1]) for name, address in settings["listen"].items()}
        self.manifest = json.loads(next(folder.glob("rounds/*/manifest.json")).read_text())
        self.prefix = "/rounds/" + self.manifest["nonce"][:16]

    def dial(self, source, port="http", timeout=0, window=None):
        plain = socket.socket()
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if window:
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window)
        plain.settimeout(timeout)
        plain.bind((source, 0))
        plain.connect_ex(("127.0.0.1", self.ports[port]))
        return plain

    def connect(self, source, timeout=30, window=None):
        plain = self.dial(source, "http", timeout, window)
        return ANY_CERTIFICATE.wrap_socket(plain) if self.has_tls else plain

    def get(self, source, path):
        """The status and the body of the answer. The status is 0 if there is none."""
        try:
            with self.connect(source) as stream:
                stream.sendall(request("GET", self.prefix + path))
                answer = http.client.HTTPResponse(stream)
                answer.begin()
                return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0, b""

    def status(self):
        return json.loads(self.get("127.0.0.1", "/v1/status")[1])


class Rehearsal:
    """Plays a workload of this shape."""

    def __init__(self, shape, faults=(), flags="--no-mirror", settings=None):
        folder, lab = Path(tempfile.mkdtemp()), program("parmix-lab")
        self.vote, self.out = folder / "vote", folder / "out"
        subprocess.run([lab, "workload", self.vote, *shape.split()], check=True, capture_output=True)
        (self.vote / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
        self.round = json.loads((self.vote / "round.json").read_text()) | (settings or {})
        (self.vote / "round.json").write_text(json.dumps(self.round))
        self.process = subprocess.Popen([lab, "rehearse", self.vote, "--out", self.out, "--threads", "2", *flags.split()])
        self.attackers = []
        # The history appears once the lab will no longer start the round again.
        until("the rehearsal to start", (self.out / "history.jsonl").exists)
        folders = sorted((self.out / "nodes").iterdir(), key=lambda folder: (len(folder.name), folder.name))
        self.nodes = [Node(folder) for folder in folders if (folder / "node.toml").exists()]
        times = self.nodes[0].manifest["times"]
        self.open, self.cutoff = times["open_ms"] / 1000, times["cutoff_ms"] / 1000

    def beside(self, work, *arguments):
        self.attackers.append(multiprocessing.get_context("fork").Process(target=work, args=arguments, daemon=True))
        self.attackers[-1].start()

    def threads(self, name):
        """The threads of this name in all the nodes."""
        nodes = [it.parent.name for it in Path("/proc").glob("[0-9]*/cmdline") if bytes(self.out / "nodes") in threads.read(it)]
        found = [thread for node in nodes for thread in threads.named(node, name)]
        assert found
        return found

    def finish(self):
        """Returns the lab's summary."""
        self.process.wait()
        for attacker in self.attackers:
            attacker.kill()
        return json.loads((self.out / "summary.json").read_text())

    def lost(self, margin_s=0):
        """How many ballots were cast `margin_s` or more before the close, and how many of those have no receipt."""
        last_ms = (self.round["window_s"] - margin_s) * 1000
        early = {client["id"] for client in map(json.loads, (self.vote / "clients.jsonl").open()) if client["at_ms"] <= last_ms}
        history = map(json.loads, (self.out / "history.jsonl").open())
        return len(early), len(early - {line["id"] for line in history if line["outcome"] == "receipt"})


def flooded_among_members(more=""):
    """Plays 4,500 browsers through a flood of handshakes from the addresses that they share. Three servers have one core for their ports."""
    flood = {"after": "open", "at_ms": 8000, "for_ms": 40_000, "do": "flood", "as": "handshakes", "among_members": True, "addresses": 20}
    shape = "-n 4500 --window-s 45 --servers 3 --tolerate 1 --steady --tidy --browsers --think-s 4 --give-up-s 120"
    run = Rehearsal(f"{shape} {more}", [flood], f"--no-mirror --port-core {max(os.sched_getaffinity(0))}")
    run.finish()
    return run
