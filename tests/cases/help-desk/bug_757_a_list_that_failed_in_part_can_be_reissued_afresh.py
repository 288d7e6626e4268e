"""A list's reissue fails for one member, who has voted. Its letters are then lost, and it is reissued again. In the control nobody has voted."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change
from rig.office import merge_rows

with Cluster() as cluster:
    _, links = cluster.open_round("vote", more="reissues = 10")
    change(cluster, "vote", "reissue", "9")
    cluster.cast("vote", [] if CONTROL else [links["5"]])
    written = []
    for out in "lost", "new":
        cluster.run("issuer", "reissue", "4", "5", "--out", out, cwd="vote")
        written.append(merge_rows(cluster.dir / "vote" / out)[0]["link"])
    lost, new = written
    promise(lost != new, "the second reissue gives the lost code again")
