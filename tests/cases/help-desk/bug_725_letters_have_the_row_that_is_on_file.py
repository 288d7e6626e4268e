"""A clerk changes two addresses. The late member's old list is then run again with --out, and so is `invite`.
Bob also takes over a revoked member's id, by a row that has only his name."""

from rig import promises
from rig.cluster import Cluster
from rig.console import Console, change, members, rows, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp, folder = Smtp(), cluster.dir / "annual"
    set_up_mail(cluster, "annual")
    (folder / "late.csv").write_text("id,name,email,address\n11,Ann,ann@members.test,1 Old Road\n")
    change(cluster, "annual", "add", "--list", "late.csv")
    console = Console(cluster)
    clerk = console.add("clerk")
    for id in "2", "11":
        assert console.settle(clerk, "annual", kind="address", id=id, cells={"address": "2 New Road"}) == {"kind": "done"}
    cluster.ok("issuer", "add", "--list", "late.csv", "--out", "again", cwd="annual")
    cluster.ok("invite", cwd="annual")
    change(cluster, "annual", "revoke", "3")
    (folder / "bob.csv").write_text("id,name\n3,Bob\n")
    change(cluster, "annual", "add", "--list", "bob.csv")
    cluster.ok("mail", cwd="annual")
    promises(
        (rows(folder / "again/credentials.csv")[0]["address"] == "2 New Road", "a repeated addition posts the code to the old address"),
        (rows(folder / "letters/credentials.csv")[1]["address"] == "2 New Road", "invite posts the code to the old address"),
        (not smtp.to("m3@members.test"), "Bob's code went to the revoked member"),
    )
