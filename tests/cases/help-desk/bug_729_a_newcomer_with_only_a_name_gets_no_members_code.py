"""A roll of ids and names, as in a meeting. Ann is added as 11. A later list gives Bob the same next free number. In the control it gives him 10."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, rows

with Cluster() as cluster:
    cluster.open_round("annual", members=10)
    folder = cluster.dir / "annual"
    (folder / "late.csv").write_text("id,name\n11,Ann Lee\n")
    change(cluster, "annual", "add", "--list", "late.csv", "--out", "ann")
    (folder / "late.csv").write_text(f"id,name\n{10 if CONTROL else 11},Bob Berg\n")
    print(cluster.run("issuer", "add", "--list", "late.csv", "--out", "bob", cwd="annual"))
    [ann] = rows(folder / "ann/credentials.csv")
    promise(all(bob["link"] != ann["link"] for bob in rows(folder / "bob/credentials.csv")), "Bob's letter has Ann's code")
