"""The list of late members says "Address 1" and "City", for "address" and "town". The control has the same headings."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import addresses, members

HEADINGS = "id,name,address,town" if CONTROL else "id,name,Address 1,City"

with Cluster() as cluster:
    cluster.open_round("vote", members=members())
    (cluster.dir / "vote/late.csv").write_text(f"{HEADINGS}\n5001,Eve Roy,4 Low Road,Port\n")
    added = cluster.run("issuer", "add", "--list", "late.csv", cwd="vote", say="yes\n")
    assert added.code == 0 or not CONTROL, added
    if added.code == 0:
        sent = cluster.run("mail", "--again", "5001", cwd="vote")
        print(sent)
        printed = [it for folder in (cluster.dir / "vote").glob("letters-by-post*") for it in addresses(folder)]
        promise(
            any("4 Low Road" in it for it in printed) or "address" in (added.text + sent.text).lower(),
            f"the letter to post goes to {printed}, and neither command says that the address was dropped",
        )
