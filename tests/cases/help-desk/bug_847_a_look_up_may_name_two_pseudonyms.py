"""A look-up has two pseudonyms, as in the specification of 0.4.0."""

import json
import urllib.error
import urllib.request

from rig import promise, until
from rig.cluster import OPENER, Cluster
from rig.console import change
from rig.life import Life

with Cluster() as cluster:
    cluster.open_round("vote")
    change(cluster, "vote", "reissue", "1")
    name = Life.register(cluster, "vote")[:16]
    body = json.dumps({"issuer": 0, "request": "00" * 16, "on_roll": 0, "pseudonyms": ["01" * 16, "02" * 16], "vacancy": None})
    request = urllib.request.Request(f"{cluster.urls['n0']}/registers/{name}/v1/look-up", body.encode(), {"Content-Type": "application/json"})

    def answer():
        try:
            return json.load(OPENER.open(request))
        except urllib.error.HTTPError as error:
            print(error.read())
            # A server that is catching up answers no look-up yet.
            promise(error.code == 503, f"it is refused: {error}")

    promise(until("an answer", answer)["facts"]["late"] == [[], []], "the answer is not about those two")
