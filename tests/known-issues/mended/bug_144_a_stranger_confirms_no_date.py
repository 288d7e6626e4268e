"""A node starts 30 days ahead. A stranger answers for two servers, with news of its own and with news that they once signed."""

import json
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import DAY, promise, until, within
from rig.cluster import FIRST_PORT, OPENER, Cluster

PEERS = {FIRST_PORT + 3 * number + 1: f"n{number}" for number in (1, 2)}
questions, recorded = {port: [] for port in PEERS}, {}


class Stranger(BaseHTTPRequestHandler):
    def do_GET(self):
        port = self.server.server_port
        questions[port].append({name: value for name, value in self.headers.items() if name.startswith("parmix-")})
        forged = json.dumps({"box_keys": [], "proposals": [], "now_ms": int((time.time() + 30 * DAY) * 1000)}).encode()
        answers = [forged, recorded[port], recorded[port][:64] + forged] if recorded else [b""]
        body = answers[len(questions[port]) % len(answers)]
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def pose_as_peers():
    servers = [ThreadingHTTPServer(("127.0.0.1", port), Stranger) for port in PEERS]
    for server in servers:
        threading.Thread(target=server.serve_forever, daemon=True).start()
    return servers


def ask_for_news(port):
    question = urllib.request.Request(f"http://127.0.0.1:{port}/news", headers=questions[port][0])
    try:
        with OPENER.open(question, timeout=5) as answer:
            return answer.read()
    except OSError:
        return None


with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    cluster.close("vote")
    until("n0 to note the end", lambda: list((cluster.dir / "n0").rglob("ended.json")))
    for name in cluster.names:
        cluster.stop(name)
    cluster.skip(30 * DAY)

    # The stranger overhears n0's questions, and puts them to each peer while that one's date is wrong too.
    servers = pose_as_peers()
    cluster.start("n0")
    until("n0 to ask for news", lambda: all(questions.values()))
    cluster.stop("n0")
    for server in servers:
        server.shutdown()
        server.server_close()
    for port, name in PEERS.items():
        cluster.start(name)
        recorded[port] = until(f"the news of {name}", lambda: ask_for_news(port))
        cluster.stop(name)

    pose_as_peers()
    cluster.start("n0")
    # A node that hears nobody on the board goes by the blocks that it has after a minute.
    is_destroyed = within(80, lambda: not cluster.secret("n0", round).exists())
    promise(not is_destroyed, "a server destroyed its secret by a date that a stranger confirmed")
    until("every kind of answer to be given", lambda: all(len(asked) > 5 for asked in questions.values()))
    nonces = [question["parmix-nonce"] for asked in questions.values() for question in asked]
    promise(len(set(nonces)) == len(nonces), "a node asked twice with one nonce, so an old answer would pass")
