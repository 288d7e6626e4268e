"""A round was remixed after its result, and its nodes are gone. One mirror has the whole record.

A second mirror, which need not be trusted, has only an index/tip.json from before the remix. The control leaves it out.
A rehearsal makes the record, since real servers wait ten minutes before a remix.
"""

import json
import re
import subprocess
import tempfile
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from rig import CONTROL, program, promise

DIR = Path(tempfile.mkdtemp())


class Mirror(BaseHTTPRequestHandler):
    def do_GET(self):
        file = DIR / self.path.lstrip("/")
        if not file.is_file():
            return self.send_error(404)
        body, part = file.read_bytes(), re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        self.send_response(206 if part else 200)
        if part:
            self.send_header("Content-Range", f"bytes {part[1]}-{part[2]}/{len(body)}")
            body = body[int(part[1]) : int(part[2]) + 1]
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        with suppress(OSError):
            self.wfile.write(body)

    def log_message(self, *_):
        pass


def lab(words):
    return subprocess.run([program("parmix-lab"), *words.split()], cwd=DIR, capture_output=True, text=True)


lab("workload load -n 100 --window-s 2 --batches 4").check_returncode()
faults = [{"after": "result", "server": 6, "do": "kill", "for_ms": 200, "disk": "empty"}]
for server in 3, 4, 5:
    faults += [{"do": "misbehave", "server": server, "as": lie, "from": at} for lie, at in [("ration", "setup"), ("withhold", "result")]]
(DIR / "load/faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
played = lab("rehearse load --out out --threads 2 --crowded --remix-after-ms 2000 --no-mirror --no-auditor")
assert (DIR / "out/record/result.json").exists(), played
tip = json.loads((DIR / "out/record/index/tip.json").read_text())
assert tip["remixes"], tip
(DIR / "stale/index").mkdir(parents=True)
(DIR / "stale/index/tip.json").write_text(json.dumps(tip | {"remixes": 0}))

threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 8000), Mirror).serve_forever, daemon=True).start()
round = json.loads((DIR / "out/record/result.json").read_text())["round"]
command = [program("parmix"), "verify", "--follow", "copy", "--round", round]
for mirror in ["out/record"] if CONTROL else ["out/record", "stale"]:
    command += ["--mirror", f"http://127.0.0.1:8000/{mirror}"]
try:
    done = subprocess.run(command, cwd=DIR, capture_output=True, text=True, timeout=60)
except subprocess.TimeoutExpired as late:
    promise(False, f"one mirror has the whole record, and the reader still waits after a minute: {late.stderr.decode()[-200:]}")
promise(done.returncode == 0, f"one mirror has the whole record, and the reader fails: {done.stderr}")
