"""A federation on loopback, set up with the commands of the guides. Its nodes are called n0, n1 and so on."""

import csv
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from . import edit, program, until, within
from .counts import state_counts
from .stalls import Stalls

FIRST_PORT = 20000
STARTING, STOPPED = b"it is starting, or has stopped", "has stopped, and starts again"
# A node that has stood still is unready for as long again, and for 5 s at most.
WAKING_S = 6
PLAN = """title = "Annual vote"
help = "Call 0800 123 456."
open = "{open}"
cutoff = "{cutoff}"
fewest_ballots = {fewest}
ballot_page = "http://localhost:1/"
checker_page = "http://localhost:2/"
{more}
[[question]]
title = "Do you accept the agreement?"
options = ["Yes", "No"]
carried_by = "more than half of the votes"
{tail}
"""
ANY_CERTIFICATE = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
ANY_CERTIFICATE.check_hostname, ANY_CERTIFICATE.verify_mode = False, ssl.CERT_NONE
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ANY_CERTIFICATE))


class Said:
    """How a command ended."""

    def __init__(self, done):
        self.code, self.out, self.err = done.returncode, done.stdout, done.stderr
        self.text = self.out + self.err

    def __str__(self):
        return f"[exit {self.code}] {self.text.strip()}"


class Cluster:
    def __init__(self, servers=4, witnesses=1, tolerate=1):
        self.parmix, self.dir = str(program("parmix")), Path(tempfile.mkdtemp())
        self.names = [f"n{number}" for number in range(servers + witnesses)]
        self.servers, self.tolerate = servers, tolerate
        self.running, self.papers, self.urls = {}, {}, {}
        self.stalls = Stalls()

    def __enter__(self):
        self.skip(0)
        for number, name in enumerate(self.names):
            self.make_node(name, number, is_witness=number >= self.servers)
        federation = self.make_federation("federation", self.names[: self.servers], self.names[self.servers :])
        for name in self.names:
            self.join(name, "federation", federation)
            self.start(name)
        return self

    def __exit__(self, *_):
        for name in list(self.running):
            self.stop(name)

    def run(self, *args, cwd=".", say="", before=(), timeout=600):
        # Releases that are kept for the upgrade's cases need no counts, and the oldest knows none.
        if args[:1] == ("propose",) or args[:2] == ("issuer", "second"):
            if "/parmix-0." not in self.parmix:
                state_counts(self.dir / cwd)
        command = [*before, self.parmix, *map(str, args)]
        return Said(subprocess.run(
            command, cwd=self.dir / cwd, input=say, text=True, errors="replace", capture_output=True, timeout=timeout,
        ))

    def ok(self, *args, **how):
        said = self.run(*args, **how)
        assert said.code == 0, f"{args}: {said}"
        return said

    def place(self, name, http):
        """The options of `parmix init` that say where a node is. A case may put one elsewhere."""
        return ["--host", "127.0.0.1", "--url", self.urls[name], "--proxy", http]

    def make_node(self, name, number, is_witness=False):
        port = FIRST_PORT + 3 * number
        self.urls[name] = f"http://127.0.0.1:{port + 2}"
        role = ["--witness"] if is_witness else []
        self.ok("init", name, "--name", name, "--port", port, *self.place(name, f"127.0.0.1:{port + 2}"), *role)

    def make_federation(self, out, servers, witnesses):
        """Returns its id."""
        text = f'name = "F"\ntolerate = {self.tolerate}\n'
        for role, names in ("servers", servers), ("witnesses", witnesses):
            text += f"{role} = {json.dumps([f'{name}/public.json' for name in names])}\n"
        (self.dir / f"{out}.toml").write_text(text)
        return json.loads(self.ok("federation", f"{out}.toml", "--out", out, "--json").out)["federation"]

    def join(self, name, folder, federation):
        said = self.ok("join", name, "--federation", f"{folder}/federation.json", "--id", federation)
        self.keep_backup(name, "identity", said)

    def launch(self, name, before=()):
        with open(self.dir / f"{name}.log", "a") as log:
            command = [*before, self.parmix, "serve", name, "--clock-offset-file", "clock"]
            self.running[name] = subprocess.Popen(command, cwd=self.dir, stdout=log, stderr=log, start_new_session=True)

    def start_port(self, name, before=()):
        """Returns as soon as the node answers, while its registers may still be starting."""
        self.launch(name, before)
        until(f"{name} to start", lambda: self.get(name, "/healthz") is not None)

    def start(self, name, before=()):
        """Returns once each of its registers runs or has failed. A case that keeps one from starting judges that itself."""
        log = self.dir / f"{name}.log"
        stops = self.log(name).count(STOPPED) if log.exists() else 0
        self.start_port(name, before)
        within(20, lambda: STARTING not in self.ask(name, "/readyz")[1] or self.log(name).count(STOPPED) > stops)

    def stop(self, name):
        process = self.running.pop(name)
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def log(self, name):
        return (self.dir / f"{name}.log").read_text()

    def last_stall(self) -> float:
        """When the latest stall of the host ended that the case itself and every server have felt, or 0."""

        def last_woke(name: str) -> float:
            moments = re.findall(r"^(\S+) .*this node stood still", self.log(name), re.M)
            times = (datetime.fromisoformat(moment).timestamp() for moment in moments)
            return max((it for it in times if self.stalls.has_ended_near(it, 2)), default=0)

        return min(map(last_woke, self.names[: self.servers]))

    def ask(self, name, path):
        """The status and the body of a node's answer. The status is 0 if there is none.

        After a stall of the host a node is rightly unready for a few seconds, and that hides what it would say.
        """
        answer = self.ask_once(name, path)
        while path == "/readyz" and answer[0] == 503 and self.stalls.has_ended_near(time.time(), WAKING_S):
            time.sleep(0.2)
            answer = self.ask_once(name, path)
        return answer

    def ask_once(self, name: str, path: str) -> tuple[int, bytes]:
        try:
            with OPENER.open(self.urls[name] + path, timeout=5) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError:
            return 0, b""

    def get(self, name, path):
        status, body = self.ask(name, path)
        return body if status == 200 else None

    def path(self, folder):
        """A round's path on every node."""
        return "/rounds/" + json.loads((self.dir / folder / "manifest.json").read_text())["nonce"][:16]

    def status(self, name, folder):
        """One node's own status, or an empty one."""
        return json.loads(self.get(name, self.path(folder) + "/v1/status") or "{}")

    def let_all(self, has_caught_up):
        """Gives the slowest node a while to learn what a quorum has decided. A case may have cut one off, so this cannot fail."""

        def is_awake(process):
            return process.poll() is None and ") T " not in Path(f"/proc/{process.pid}/stat").read_text()

        within(5, lambda: all(has_caught_up(name) for name, process in list(self.running.items()) if is_awake(process)), 0.05)

    def lie(self, name, answer):
        """Stops a node, and has `answer(path)` give the JSON of its public port."""

        class Liar(BaseHTTPRequestHandler):
            def do_GET(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                said = answer(self.path)
                body = json.dumps(said).encode()
                self.send_response(404 if said is None else 200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_POST = do_GET

            def log_message(self, *_):
                pass

        self.stop(name)
        server = ThreadingHTTPServer(("127.0.0.1", int(self.urls[name].split(":")[-1])), Liar)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def skip(self, seconds):
        """Sets every node's clock so far ahead of the machine's. A node takes that up a moment later, so this waits for it."""
        (self.dir / "clock.new").write_text(str(int(seconds * 1000)))
        (self.dir / "clock.new").rename(self.dir / "clock")

        def has_skipped(name: str) -> bool:
            asked = time.time()
            shown = name in self.urls and re.search(rb"^parmix_clock_seconds (\S+)", self.get(name, "/metrics") or b"", re.M)
            return not shown or asked - 0.01 <= float(shown[1]) - seconds <= time.time() + 0.01

        self.let_all(has_skipped)

    def keep_backup(self, name, what, said):
        """Copies the backup off the node, and writes its key down."""
        copy = self.dir / f"{name}-{what}.backup"
        shutil.copy(self.dir / name / "backups" / f"{what}.backup", copy)
        self.papers[name, what] = (copy, re.search(r"KEY1-\S+", said.text)[0])

    def restore(self, name, what, **how):
        copy, key = self.papers[name, what]
        return self.run("restore", name, copy, say=key + "\n", **how)

    def new(self, folder, members=10, open="in 0s", cutoff="in 1h", fewest=1, more="", tail=""):
        """`members` is a number, or the text of members.csv. `more` is settings, and `tail` further questions."""
        self.ok("new", folder)
        if isinstance(members, int):
            members = "id,name\n" + "".join(f"{number},Member {number}\n" for number in range(1, members + 1))
        (self.dir / folder / "members.csv").write_text(members)
        # To the nodes, a move of their clocks is an outage at the cutoff.
        more += "" if "auto_extend" in more else '\nauto_extend = "off"'
        plan = PLAN.format(open=open, cutoff=cutoff, fewest=fewest, more=more, tail=tail)
        (self.dir / folder / "round.toml").write_text(plan)

    def edit(self, folder, old, new):
        edit(self.dir / folder / "round.toml", old, new)

    def times(self, folder):
        return json.loads((self.dir / folder / "manifest.json").read_text())["times"]

    def propose(self, folder, *args):
        """Returns the round's id."""
        said = self.ok("propose", *args, cwd=folder, say="yes\n")
        return re.search(r"^Round (\w{64})", said.out, re.M)[1]

    def approve(self, round, names=None):
        for name in names or self.names:
            until(f"{name} to hold the proposal", (self.dir / name / "rounds" / round / "manifest.json").exists)
            said = self.ok("approve", name, "--round", round, say="yes\n")
            # A server that lacks the round's secret makes no backup.
            if "KEY1-" in said.text:
                self.keep_backup(name, round, said)

    def invite(self, folder):
        """Returns each member's link, by their id."""
        until("the letters", lambda: self.run("invite", cwd=folder).code == 0)
        with open(self.dir / folder / "letters/credentials.csv", encoding="utf-8-sig") as file:
            return {row["id"]: row["link"] for row in csv.DictReader(file)}

    def open_round(self, folder, **plan):
        """Returns the round's id, and the links."""
        self.new(folder, **plan)
        round = self.propose(folder)
        self.approve(round)
        links = self.invite(folder)
        self.let_all(lambda name: self.status(name, folder).get("phase") not in (None, "key-generation"))
        return round, links

    def vote(self, folder, link, *more, answer="Yes"):
        receipt = Path(tempfile.mkdtemp(dir=self.dir)) / "receipt.bin"
        return self.run("submit", link, "--answer", answer, "--receipt", receipt, "--manifest", "manifest.json", *more, cwd=folder)

    def cast(self, folder, links, *more):
        for link in links:
            said = self.vote(folder, link, *more)
            assert said.code == 0, said

    def stage(self, folder):
        said = self.run("status", "--json", cwd=folder)
        return json.loads(said.out).get("phase") if said.out else None

    def close(self, folder, seconds=3700):
        """Moves the clocks past the cutoff, and waits for the result on every node that runs."""
        self.skip(seconds)
        for name in self.running:
            until(f"the result on {name}", lambda: self.get(name, self.path(folder) + "/v1/result"))

    def secret(self, name, round):
        return self.dir / name / "rounds" / round / "secrets/round.secret"
