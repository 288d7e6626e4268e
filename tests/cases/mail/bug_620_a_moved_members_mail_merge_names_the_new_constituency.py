"""A member is moved from North to South. The control reissues the code of one who was in South all along."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import members, merge_rows

with Cluster() as cluster:
    cluster.open_round("vote", members=members(), more='constituency_column = "region"\nprinted_letters = false')
    change = ["reissue", "1014"] if CONTROL else ["move", "1007", "--to", "South"]
    said = cluster.ok("issuer", *change, "--out", "again", cwd="vote", say="yes\n")
    assert "South" in said.text, said
    [row] = merge_rows(cluster.dir / "vote/again")
    promise("South" in row.values(), f"the code votes in South, and the printer's file says {row['region']}")
