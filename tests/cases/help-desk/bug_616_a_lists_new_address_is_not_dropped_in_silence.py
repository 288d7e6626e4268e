"""A member has moved, and the clerk's list for a reissue has the new address. In the control it has the one on file."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import addresses, members

STREET = "1 High Street" if CONTROL else "9 New Road"

with Cluster() as cluster:
    cluster.open_round("vote", members=members())
    (cluster.dir / "vote/moved.csv").write_text(f"id,name,address,town,region\n1007,Name 1,{STREET},Town,North\n")
    said = cluster.run("issuer", "reissue", "--list", "moved.csv", "--expect", 1, "--out", "again", cwd="vote")
    print(said)
    if said.code == 0:
        [address] = addresses(cluster.dir / "vote/again")
        promise(STREET in address or "address" in said.text, f"the old code is void, and with no word the new one goes to {address!r}")
