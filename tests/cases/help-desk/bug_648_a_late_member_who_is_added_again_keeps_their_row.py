"""docs/help-desk.md: "One who is added again after a revocation keeps the cells that are left empty."

A late member is revoked by mistake, and added again by a row with empty cells. In the control the member is of the first roll."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, members, rows, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp, late, id = Smtp(), cluster.dir / "annual/late.csv", "3" if CONTROL else "11"
    set_up_mail(cluster, "annual")
    late.write_text("id,name,email,address\n11,Member 11,m11@members.test,11 High Street\n")
    change(cluster, "annual", "add", "--list", "late.csv")
    change(cluster, "annual", "revoke", id)
    late.write_text(f"id,name,email,address\n{id},,,\n")
    print(cluster.ok("issuer", "add", "--list", "late.csv", "--request", "undo", cwd="annual"))
    print(cluster.run("mail", "--again", id, cwd="annual"))
    print([(row["id"], row["name"], row["address"]) for it in cluster.dir.glob("annual/letters-by-post-*/credentials.csv") for row in rows(it)])
    promise(smtp.to(f"m{id}@members.test"), "adding the member again erased their row, so the new code cannot reach them")
