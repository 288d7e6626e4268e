"""Of two lists with the same headings, one begins in column B. In the control both begin in column A."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import shown

MARGIN = "" if CONTROL else ","

with Cluster() as cluster:
    cluster.new("vote", more='members = ["north.csv", "south.csv"]')
    (cluster.dir / "vote/north.csv").write_text("id,name\n11,Ada\n25,Bo\n")
    (cluster.dir / "vote/south.csv").write_text("".join(f"{MARGIN}{row}\n" for row in ["id,name", "37,Cy", "49,Di"]))
    said, is_accepted = shown(cluster, "vote")
    promise(is_accepted, f"two lists with the same headings are refused: {said}")
