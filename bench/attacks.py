#!/usr/bin/env python3
"""Plays a small round with browsers on loopback, under a flood that is not one of the lab's, and prints one JSON line.

    bench/attacks.py --build target/release shared

Compare each attack with `none`. journal/attack-on-the-port.md says what they found.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import http.client
import ipaddress
import itertools
import json
import multiprocessing
import pathlib
import resource
import socket
import ssl
import struct
import subprocess
import tempfile
import time
import tomllib

SERVERS = 3
WITNESSES = 2
OWN = [str(ipaddress.ip_address("127.201.0.1") + n) for n in range(1000)]
# The addresses that a fifth of the lab's browsers share.
SHARED = [str(ipaddress.ip_address("127.16.0.1") + n) for n in range(20)]
TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname, TLS.verify_mode = False, ssl.CERT_NONE


class Server:
    """One server's public port, and the times of its round."""

    def __init__(self, folder):
        listen = tomllib.loads((folder / "node.toml").read_text())["listen"]
        self.address = ("127.0.0.1", int(listen["http"].split(":")[1]))
        manifest = json.loads(next(folder.glob("rounds/*/**/manifest.json")).read_text())
        self.prefix = "/rounds/" + manifest["nonce"][:16]
        self.open, self.cutoff = (manifest["times"][it] / 1000 for it in ("open_ms", "cutoff_ms"))

    def dial(self, source, timeout=0, window=None):
        plain = socket.socket()
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if window:
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window)
        plain.settimeout(timeout)
        plain.bind((source, 0))
        plain.connect_ex(self.address)
        return plain

    def connect(self, source, timeout=5, window=None):
        return TLS.wrap_socket(self.dial(source, timeout, window))

    def get(self, source, path):
        with self.connect(source) as stream:
            return ask(stream, "GET", path)[1]


def request(method, path):
    return f"{method} {path} HTTP/1.1\r\nhost: x\r\n\r\n".encode()


def ask(stream, method, path):
    stream.sendall(request(method, path))
    answer = http.client.HTTPResponse(stream, method=method)
    answer.begin()
    return answer.status, answer.read()


def client_hello():
    sent = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        TLS.wrap_bio(ssl.MemoryBIO(), sent).do_handshake()
    return sent.read()


def wait_until(moment):
    time.sleep(max(0, moment - time.time()))


def hellos(server, sources, rate, until):
    """Replays one hello, and holds each connection for half a second."""
    hello, held, began = client_hello(), collections.deque(), time.time()
    for count, source in enumerate(itertools.cycle(sources)):
        if time.time() > until:
            return {"connections": count}
        if count % 20 == 0:
            wait_until(began + count / rate)
        held.append(server.dial(source))
        with contextlib.suppress(OSError):
            held[-1].send(hello)
        if len(held) > min(rate / 2, 5000):
            held.popleft().close()


def none(server):
    """The control."""


def strangers(server):
    """The control for `shared`: the same flood, from 20 addresses that no member has."""
    return hellos(server, OWN[:20], 5000, server.cutoff)


def shared(server):
    """Hellos from one device on each of the 20 mobile networks."""
    return hellos(server, SHARED, 5000, server.cutoff)


def mixed(server):
    """The same, with every other hello from one of 980 more addresses, which use up the debtors' budget."""
    sources = itertools.chain.from_iterable(zip(itertools.cycle(SHARED), OWN[:980]))
    return hellos(server, list(sources), 5000, server.cutoff)


def heads(server):
    """Looks up members with HEAD from one address, and then sees how long an address in debt must wait."""
    wait_until(server.cutoff - 18)
    requests = b"".join(request("HEAD", f"{server.prefix}/v1/members/{member}") for member in range(200))
    answers = 0
    with contextlib.suppress(OSError), server.connect(OWN[0]) as stream, stream.makefile("rb") as lines:
        while time.time() < server.cutoff - 13:
            stream.sendall(requests)
            for _ in range(200):
                answers += b"\r\n" in iter(lines.readline, b"")
    ended, served = time.time(), 0
    while served < 12 and time.time() < ended + 12:
        with contextlib.suppress(OSError), server.connect(OWN[1], timeout=1):
            served += 1
    return {"answers": answers, "of_12_handshakes": served, "in_s": round(time.time() - ended, 1)}


def stockpile(server):
    """Buys places with one byte of a hello each, and sends the rest of them all 5.5 s before the cutoff."""
    hello, held = client_hello(), []
    for count in range(6000):
        wait_until(server.open + count / 400)
        held.append(server.dial(OWN[count % len(OWN)]))
        with contextlib.suppress(OSError):
            held[-1].send(hello[:1])
    wait_until(server.cutoff - 5.5)
    for plain in held:
        with contextlib.suppress(OSError):
            plain.send(hello[1:])
    wait_until(server.cutoff)
    answered = 0
    for plain in held:
        with contextlib.suppress(OSError):
            answered += len(plain.recv(1))
    return {"handshakes_at_once": answered}


def uplink(server):
    """Counts the bytes that one connection is sent for each byte of its requests."""
    wait_until(server.cutoff - 15)
    found = {}
    with server.connect(OWN[0]) as stream:
        for path in ("/v1/openapi.json", server.prefix + "/v1/blocks?from=1", server.prefix + "/v1/roll"):
            began, sent, received = time.time(), 0, 0
            while time.time() < began + 4:
                received += len(ask(stream, "GET", path)[1])
                sent += len(request("GET", path))
            found[path.split("/")[-1]] = {"mbit_s": received * 8 // 4_000_000, "gain": received // sent}
    return found


def downloads(server):
    """Asks for blocks from 1,000 addresses, and reads none, until 25 s after the cutoff."""
    wait_until(server.cutoff - 30)
    held, path = [], server.prefix + "/v1/blocks?from=1"
    for source in OWN:
        with contextlib.suppress(OSError):
            held.append(server.connect(source, window=8192))
    answers = collections.Counter()
    for source in (f"127.202.1.{n}" for n in range(1, 255)):
        if time.time() > server.cutoff + 25:
            break
        # A small round's answers fit into the kernel's buffers, so it takes a few to fill them.
        for stream in held:
            with contextlib.suppress(OSError):
                stream.sendall(request("GET", path))
        time.sleep(0.4)
        if time.time() > server.cutoff:
            with contextlib.suppress(OSError), server.connect(source) as stream:
                answers[ask(stream, "GET", path)[0]] += 1
    return {"held": len(held), "a_newcomer_got": answers}


def cold(server):
    """Hellos from addresses that the server has never seen, from 5.5 s before the cutoff."""
    wait_until(server.cutoff - 5.5)
    return hellos(server, OWN, 100_000, server.cutoff)


def backlog(server):
    """Hellos as fast as one process makes them. Use it with `--port-core`."""
    wait_until(server.cutoff - 20)
    return hellos(server, OWN, 100_000, server.cutoff - 0.5)


ATTACKS = {
    it.__name__: it for it in (none, strangers, shared, mixed, heads, stockpile, uplink, downloads, cold, backlog)
}


def attack(name, folder):
    deadline = time.time() + 120
    while True:
        try:
            server = Server(folder)
            break
        except (OSError, StopIteration, ValueError):
            if time.time() > deadline:
                raise
            time.sleep(1)
    wait_until(server.open)
    found = ATTACKS[name](server) or {}
    wait_until(server.cutoff - 0.5)
    with contextlib.suppress(OSError, KeyError, ValueError):
        spells = json.loads(server.get("127.202.0.2", server.prefix + "/v1/status"))["turned_away"]
        found["says_it_dropped"] = sum(spell["connections"] for spell in spells)
        found["says_overloaded"] = any(spell["overloaded"] for spell in spells)
    return found


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("attack", choices=ATTACKS)
    parser.add_argument("--build", type=pathlib.Path, default="target/release")
    parser.add_argument("--rate", type=int, default=40, help="members a second")
    parser.add_argument("--window-s", type=int, default=30)
    parser.add_argument("--port-core", help="as for `parmix-lab rehearse`")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as folder:
        lab, vote, out = args.build / "parmix-lab", pathlib.Path(folder, "vote"), pathlib.Path(folder, "out")
        shape = f"-n {args.rate * args.window_s} --window-s {args.window_s} --servers {SERVERS} --tolerate 1"
        shape += " --steady --tidy --browsers --think-s 4 --give-up-s 90"
        subprocess.run([lab, "workload", vote, *shape.split()], check=True, capture_output=True)
        pinning = ["--port-core", args.port_core] if args.port_core else []
        command = [lab, "rehearse", vote, "--out", out, "--no-mirror", *pinning]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as rehearsal:
            # Witnesses take no ballots, but they serve the record.
            nodes = SERVERS + WITNESSES * (args.attack == "downloads")
            with concurrent.futures.ProcessPoolExecutor(nodes, multiprocessing.get_context("fork")) as pool:
                found = list(pool.map(attack, [args.attack] * nodes, [out / "nodes" / str(n) for n in range(nodes)]))
        summary = json.loads((out / "summary.json").read_text())
        cast = {it["id"]: it["at_ms"] for it in map(json.loads, (vote / "clients.jsonl").open())}
        early = {id for id, at_ms in cast.items() if at_ms <= args.window_s * 1000}
        counted = {it["id"] for it in map(json.loads, (out / "history.jsonl").open()) if it["outcome"] == "receipt"}
        line = {"attack": args.attack, "exit": rehearsal.returncode, "cast_by_the_close": len(early)}
        line |= {"of_those_no_receipt": len(early - counted), "left_out": summary["requests"]["left_out"]}
        line |= {key: summary[key] for key in ("receipt_ms", "close_to_result_s", "close_to_verified_s")}
        line["broken"] = summary["broken"]
        print(json.dumps(line | {"void": summary["generator"]["void"], "held_up": summary["requests"].get("held_up"), "servers": found}))


if __name__ == "__main__":
    main()
