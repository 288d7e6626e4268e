"""The board lists a call a moment before the nodes serve its round. Here that moment lasts: each node's port repeats what it said of the
register, and knows no round."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import promise, until
from rig.console import Console
from rig.member import Hall


def repeat(url: str, answers: dict[str, bytes]) -> None:
    class Port(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = answers.get(self.path.split("?")[0], b"")
            self.send_response(200 if body else 404)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            pass

    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", int(url.split(":")[-1])), Port).serve_forever, daemon=True).start()


with Hall() as hall:
    hall.meeting(series='announce = "30m"')
    officer, round = Console(hall).officer, hall.call("A motion")
    register = "/registers/" + json.loads((hall.dir / "vote/series.json").read_text())["template"]["register"][:16]
    said = {}
    for name in hall.names:
        until(f"{name} to list the call", lambda name=name: round.encode() in (hall.get(name, f"{register}/v1/status") or b""))
        paths = f"{register}/v1/status", f"{register}/v1/files/{round}"
        said[name] = {path: until(path, lambda name=name, path=path: hall.get(name, path)) for path in paths}
    for name in hall.names:
        hall.stop(name)
        repeat(hall.urls[name], said[name])
    status, body = officer.ask("GET", "votes/vote/meeting")
    promise(status == 200 and "A motion" in str(body), f"the chair's screen does not show the vote as called: {status} {body}")
