"""A member's usual requests skip the router. HEAD, and a member's number that needs decoding, do not."""

import http.client
import json
import re

from rig import promise, until
from rig.cluster import Cluster
from rig.presence import presence

with Cluster() as cluster:
    round, links = cluster.open_round("vote", members=3)
    cluster.cast("vote", links.values())
    api = f"{cluster.path('vote')}/v1"
    register = json.loads((cluster.dir / "vote/manifest.json").read_text())["register"][:16]
    until("the receipt", lambda: cluster.ask("n0", f"{api}/members/1")[0] == 200)

    def ask(method, path, body=None):
        connection = http.client.HTTPConnection(cluster.urls["n0"].removeprefix("http://"), timeout=30)
        connection.request(method, path, body, {"Origin": "https://page.example"})
        answer = connection.getresponse()
        headers = {name.lower(): value for name, value in answer.getheaders() if name.lower() != "date"}
        return answer.status, headers, answer.read()

    def look_ups_counted():
        metrics = cluster.get("n0", f"{cluster.path('vote')}/metrics").decode()
        return int(re.search(r'route="/v1/members/\{member\}",status="200"\} (\d+)', metrics)[1])

    counted = look_ups_counted()
    usual, encoded = ask("GET", f"{api}/members/1"), ask("GET", f"{api}/members/%31")
    promise(usual == encoded, f"a look-up has two answers: {usual[:2]} and {encoded[:2]}")
    promise(look_ups_counted() == counted + 2, "the metrics miss a look-up")
    opening = f"/registers/{register}/v1/opening"
    promise(ask("GET", opening)[:2] == ask("HEAD", opening)[:2], "the opening has two heads")
    for path in [f"{api}/members/x", f"{api}/members/4294967296", f"{opening}?after=x"]:
        promise(ask("GET", path)[0] == 400, f"{path} is not refused")

    def for_pages(headers):
        return {name: value for name, value in headers.items() if name.startswith(("access-control", "content-encoding", "vary"))}

    wanted = for_pages(ask("GET", f"{api}/key")[1])
    for path, body, status in [("presence", presence(round, next(iter(links.values()))), 204), ("submissions", b"x", 422)]:
        answer = ask("POST", f"{api}/{path}", body)
        promise((answer[0], for_pages(answer[1])) == (status, wanted), f"{path} has {answer[:2]}")
