"""The console adds Ann as 11, and she is mailed her code. The officer's list of newcomers gives Bob the same next free number.

The addition must be refused, as for a member of the first roll. In the control Bob's row has such a member's number."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    change(cluster, "annual", "reissue", "1")
    console = Console(cluster)
    ann = {"name": "Ann", "email": "ann@members.test", "address": "1 Old Road"}
    assert console.settle(console.add("clerk"), "annual", kind="add", id="11", cells=ann) == {"kind": "done"}
    cluster.ok("mail", cwd="annual")
    (cluster.dir / "annual/late.csv").write_text(f"id,name,email,address\n{10 if CONTROL else 11},Bob,bob@members.test,2 New Road\n")
    print(cluster.run("issuer", "add", "--list", "late.csv", cwd="annual"))
    cluster.ok("mail", cwd="annual")
    for mail in smtp.to("bob@members.test"):
        cluster.cast("annual", [mail.link])
    voted = cluster.vote("annual", smtp.to("ann@members.test")[0].link, answer="No")
    promise(not smtp.to("bob@members.test"), f"Bob was mailed Ann's code, and voted. Ann is told: {voted}")
