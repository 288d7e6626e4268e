"""P234, P238: the disk fills after `reissue --out` has written its folder, and before the post's is written again. The control has room."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, members, rows, set_up_mail
from rig.disk import Disk
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(200, lambda number: f"m{number}@members.test" if number < 9 else ""))
    folder = cluster.dir / "annual"
    Smtp()
    set_up_mail(cluster, "annual")
    change(cluster, "annual", "revoke", "1")
    cluster.ok("mail", cwd="annual")
    disk = Disk(folder)
    if not CONTROL:
        disk.fill(but_pages=20)
    reissue = "issuer", "reissue", "10", "--out", "new"
    print(said := cluster.run(*reissue, cwd="annual"))
    disk.free()
    if "parmix issuer resume" in said.text:
        print(said := cluster.run("issuer", "resume", "--out", "new", cwd="annual"))
    waiting, new = (next(row["code"] for row in rows(folder / it / "credentials.csv") if row["id"] == "10") for it in ["letters-by-post", "new"])
    promise(said.code == 0 and waiting == new, "the advised repeat is refused, and a void code waits for the post")
