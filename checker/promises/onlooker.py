"""A member of the public, who asks every node for the result, and then at once for all that lies behind it."""

import csv
import io
import json
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from math import inf
from threading import Event, Thread
from urllib.request import ProxyHandler, build_opener

from blake3 import blake3

# No document bounds a download. This is twice the wait before a lost blob is computed again, and as much for the work.
PATIENCE_S = 120


def comments(body):
    return [row["comment"] for row in csv.DictReader(io.StringIO(body.read().decode("utf-8-sig"), newline=""))]


def files(body):
    with tarfile.open(fileobj=body, mode="r|", bufsize=1 << 16) as tar:
        return {file.name: blake3(tar.extractfile(file).read()).hexdigest() for file in tar if file.isfile()}


READERS = {"result": json.load, "comments.csv": comments, "record.tar": files}


class Onlooker:
    def __init__(self, manifest):
        self.urls = [node["url"] for node in manifest["servers"] + manifest["witnesses"]]
        self.times = manifest["times"]
        self.stop, self.lines = Event(), []

    def now_ms(self):
        return round(1000 * time.time()) - self.times["open_ms"]

    def get(self, node, path, read=json.load):
        try:
            with build_opener(ProxyHandler({})).open(f"{self.urls[node]}/v1/{path}", timeout=PATIENCE_S) as body:
                return read(body)
        except (OSError, HTTPException, tarfile.TarError):
            return None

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

    def wait_for_cutoff(self):
        self.stop.wait(self.times["cutoff_ms"] / 1000 - time.time())

    def collect_results(self):
        self.wait_for_cutoff()
        self.visit(range(len(self.urls)), ["result"], patience_s=inf)

    def save(self, out):
        (out / "served.jsonl").write_text("".join(json.dumps(line) + "\n" for line in self.lines))


def manifest_in(out):
    try:
        return json.loads((out / "nodes/0/manifest.json").read_bytes())
    except (OSError, ValueError):
        return None


def watch(rehearsal, out):
    """Notes each node's first result, for as long as the rehearsal lets it live. Returns the rehearsal's exit code."""
    while rehearsal.poll() is None:
        if not (manifest := manifest_in(out)):
            time.sleep(0.1)
            continue
        onlooker = Onlooker(manifest)
        visitor = Thread(target=onlooker.collect_results)
        visitor.start()
        try:
            # A rehearsal that is late for its own window starts again, with another manifest.
            while rehearsal.poll() is None and manifest_in(out) in (manifest, None):
                time.sleep(0.1)
        finally:
            onlooker.stop.set()
            visitor.join()
        if onlooker.lines:
            onlooker.save(out)
    return rehearsal.returncode
