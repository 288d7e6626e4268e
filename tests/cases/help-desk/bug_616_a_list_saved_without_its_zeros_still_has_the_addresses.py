"""The officer mends an address in a spreadsheet, which saves 0315 as 315. The control keeps the zeros."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import addresses

LIST = "id,name,address\n" + "".join(f"0{315 + 7 * n},Name {n},{n + 1} High Street\n" for n in range(10))

with Cluster() as cluster:
    cluster.open_round("vote", members=LIST)
    mended = LIST.replace("9 High Street", "9 Low Road")
    (cluster.dir / "vote/members.csv").write_text(mended if CONTROL else mended.replace("\n0", "\n"))
    said = cluster.run("issuer", "reissue", "0315", "--out", "again", cwd="vote", say="yes\n")
    print(said)
    assert said.code == 0 or not CONTROL, said
    if said.code == 0:
        printed = addresses(cluster.dir / "vote/again")
        promise(
            "1 High Street" in printed[0] or "warning" in said.text.lower(),
            f"the old code is void, and with no warning the new letter goes to {printed}",
        )
