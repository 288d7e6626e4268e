"""Members are added again as a Swiss spreadsheet groups their number, and with a comma after it.

The control has the spellings that are known.
"""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import members, merge_rows

SPELLINGS = {"1028": "1'028", "1014": "1014,0"} if CONTROL else {"1028": "1\u2019028", "1014": "1014,"}

with Cluster() as cluster:
    _, links = cluster.open_round("vote", members=members())
    cluster.cast("vote", [links[id] for id in SPELLINGS])
    twice = []
    for id, spelling in SPELLINGS.items():
        if cluster.run("issuer", "add", spelling, "--out", f"late{id}", cwd="vote").code == 0:
            [row] = merge_rows(cluster.dir / f"vote/late{id}")
            twice += [spelling] if cluster.vote("vote", row["link"]).code == 0 else []
    promise(not twice, f"members who had voted got a second receipt as {twice}")
