"""A clerk adds a late member, with a slip in the address. The officer mends it as the guide to mail says, by
`parmix issuer add --list`. In the control, that command also added the member."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    change(cluster, "annual", "reissue", "1")
    smtp, late = Smtp(), cluster.dir / "annual/late.csv"
    set_up_mail(cluster, "annual")
    if CONTROL:
        late.write_text("id,name,email\n11,Member 11,wrong@members.test\n")
        change(cluster, "annual", "add", "--list", "late.csv")
    else:
        console, cells = Console(cluster), {"id": "11", "name": "Member 11", "email": "wrong@members.test"}
        assert console.settle(console.add("clerk"), "annual", kind="add", id="11", cells=cells) == {"kind": "done"}
    late.write_text("id,name,email\n11,Member 11,right@members.test\n")
    print(cluster.run("issuer", "add", "--list", "late.csv", cwd="annual"))
    cluster.ok("mail", cwd="annual")
    promise(smtp.to("right@members.test"), f"the late member's code went to {smtp.mails[-1].to}")
