"""A member of the public, who watches every node's status, and asks each for the result and what lies behind it."""

import csv
import io
import json
import os
import shutil
import ssl
import subprocess
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from http.client import HTTPException
from itertools import cycle
from math import inf
from threading import Event, Thread
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

from blake3 import blake3

from .rehearsal import write_lines

# No document bounds a download. This is twice the wait before a lost blob is computed again, and as much for the work.
PATIENCE_S = 120
STATUS_EVERY_S = 0.5
STATUS_FIELDS = ("height", "phase", "inputs", "ready", "stalled", "clock_error_ms", "blamed", "forked_at", "waiting", "turned_away")
# Any of these would tell of the result. During an embargo, each status is followed by a request for the next.
TELLING = ("result", "answers", "summary", "winners", "result.csv", "comments", "comments.csv", "record.tar")
OPENER = build_opener(ProxyHandler({}))


def opener_for(out):
    """A rehearsal with browsers has a certificate authority of its own."""
    if not (out / "authority.pem").exists():
        return OPENER
    trust = ssl.create_default_context(cafile=out / "authority.pem")
    trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return build_opener(ProxyHandler({}), HTTPSHandler(context=trust))


def comments(body):
    return [row["comment"] for row in csv.DictReader(io.StringIO(body.read().decode("utf-8-sig"), newline=""))]


def files(body):
    with tarfile.open(fileobj=body, mode="r|", bufsize=1 << 16) as tar:
        return {file.name: blake3(tar.extractfile(file).read()).hexdigest() for file in tar if file.isfile()}


READERS = {"answers": json.load, "result": json.load, "comments.csv": comments, "record.tar": files}


class Onlooker:
    def __init__(self, manifest, opener=OPENER):
        self.opener = opener
        self.urls = [node["url"] for node in manifest["servers"] + manifest["witnesses"]]
        self.times = manifest["times"]
        self.stop, self.lines, self.statuses = Event(), [], []

    def now_ms(self):
        return round(1000 * time.time()) - self.times["open_ms"]

    def get(self, node, path, read=json.load, timeout=PATIENCE_S):
        try:
            with self.opener.open(f"{self.urls[node]}/v1/{path}", timeout=timeout) as body:
                return read(body)
        except (OSError, HTTPException, tarfile.TarError):
            return None

    def readyz(self, node):
        try:
            with self.opener.open(f"{self.urls[node]}/readyz", timeout=2) as answer:
                return answer.status
        except HTTPError as error:
            return error.code
        except (OSError, HTTPException):
            return None

    def watch_status(self, node):
        paths = cycle(TELLING)
        while not self.stop.wait(STATUS_EVERY_S):
            asked_ms = self.now_ms()
            if status := self.get(node, "status", timeout=2):
                line = {"node": node, "asked_ms": asked_ms, "readyz": self.readyz(node), "load": os.getloadavg()[0]}
                if self.times["cutoff_ms"] < 1000 * time.time() < self.times.get("reveal_ms", 0):
                    path = next(paths)
                    line["told"] = self.get(node, path, lambda _: path, timeout=2)
                self.statuses.append(line | {"ms": self.now_ms()} | {name: status.get(name) for name in STATUS_FIELDS})

    @contextmanager
    def watching(self, *more):
        """Notes every node's status, and runs these functions, until the block ends."""
        threads = [Thread(target=self.watch_status, args=[node]) for node in range(len(self.urls))]
        threads += [Thread(target=function) for function in more]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            self.stop.set()
            for thread in threads:
                thread.join()

    def ask(self, node, path, patience_s):
        """Asks until there is an answer, and notes it. An answer of None means that there was none in time."""
        asked_ms, answer = self.now_ms(), None
        while answer is None and self.now_ms() < asked_ms + 1000 * patience_s:
            if self.stop.wait(0.05):
                return None
            answer = self.get(node, path, READERS[path])
        self.lines.append({"node": node, "path": path, "asked_ms": asked_ms, "ms": self.now_ms(), "answer": answer})
        return answer

    def visit(self, nodes, paths, patience_s=PATIENCE_S):
        with ThreadPoolExecutor(len(self.urls)) as pool:
            list(pool.map(lambda node: all(self.ask(node, path, patience_s) is not None for path in paths), nodes))

    def wait_until(self, ms):
        self.stop.wait((ms - self.now_ms()) / 1000)

    def wait_for_cutoff(self):
        self.wait_until(self.times["cutoff_ms"] - self.times["open_ms"])

    def collect_results(self):
        self.wait_for_cutoff()
        self.visit(range(len(self.urls)), ["answers", "result"], patience_s=inf)

    def follow_answers(self, parmix, out):
        """Has `parmix` fetch and verify the answers' record. The rehearsal may stop the nodes before it is done."""
        command = [parmix, "verify", "--follow", out / "answers", "--answers", "--manifest", out / "manifest.json"]
        with open(out / "answers.log", "w") as log, subprocess.Popen(command, stdout=log, stderr=log) as follower:
            self.stop.wait()
            if (code := follower.poll()) is None:
                follower.kill()
        if code is None:
            shutil.rmtree(out / "answers", ignore_errors=True)
        else:
            write_lines(out / "operators.jsonl", [{"do": "follow-answers", "code": code}])

    def save(self, out):
        write_lines(out / "served.jsonl", self.lines)
        write_lines(out / "statuses.jsonl", self.statuses)


def manifest_in(out):
    try:
        return json.loads((out / "manifest.json").read_bytes())
    except (OSError, ValueError):
        return None


def watch(rehearsal, out, follower=None):
    """Notes each node's status and first result while the rehearsal runs. Returns the rehearsal's exit code."""
    while rehearsal.poll() is None:
        if not (manifest := manifest_in(out)):
            time.sleep(0.1)
            continue
        onlooker = Onlooker(manifest, opener_for(out))
        following = [partial(onlooker.follow_answers, follower, out)] if follower else []
        with onlooker.watching(onlooker.collect_results, *following):
            # A rehearsal that is late for its own window starts again, with another manifest.
            while rehearsal.poll() is None and manifest_in(out) in (manifest, None):
                time.sleep(0.1)
        if onlooker.statuses:
            onlooker.save(out)
    return rehearsal.returncode
