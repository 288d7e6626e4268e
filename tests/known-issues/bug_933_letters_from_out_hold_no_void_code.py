"""A reissue writes its letter to a folder of its own, and the member is then reissued again. The control reissues another member."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members, rows

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    cluster.ok("issuer", "reissue", "3", "--out", "new", cwd="annual")
    letters = cluster.dir / "annual/new/credentials.csv"
    [first] = rows(letters)
    said = cluster.ok("issuer", "reissue", "4" if CONTROL else "3", cwd="annual")
    is_waiting = letters.exists() and any(row["code"] == first["code"] for row in rows(letters))
    is_void = cluster.vote("annual", first["link"]).code == 3
    promise(not (is_waiting and is_void) or "new/" in said.text, "a void code waits for the post, and nothing says so")
