"""A look-up has two pseudonyms, as in the specification of 0.4.0."""

import json
import urllib.error
import urllib.request

from rig import promise
from rig.cluster import OPENER, Cluster
from rig.console import change

with Cluster() as cluster:
    cluster.open_round("vote")
    change(cluster, "vote", "reissue", "1")
    name = json.loads((cluster.dir / "vote/register.json").read_text())["nonce"][:16]
    body = json.dumps({"issuer": 0, "request": "00" * 16, "on_roll": 0, "pseudonyms": ["01" * 16, "02" * 16], "vacancy": None})
    request = urllib.request.Request(f"{cluster.urls['n0']}/registers/{name}/v1/look-up", body.encode(), {"Content-Type": "application/json"})
    try:
        promise(json.load(OPENER.open(request))["facts"]["late"] == [[], []], "the answer is not about those two")
    except urllib.error.HTTPError as error:
        promise(False, f"it is refused: {error}")
