"""A clerk changes a member's address, and the code is mailed from an earlier copy of the folder. The control mails from the clerk's."""

import shutil

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp, console = Smtp(), Console(cluster)
    set_up_mail(cluster, "annual")
    shutil.copytree(cluster.dir / "annual", cluster.dir / "hall")
    assert console.settle(console.add("clerk"), "annual", kind="address", id="3", cells={"email": "new@members.test"}) == {"kind": "done"}
    print(cluster.run("mail", "--again", "3", cwd="annual" if CONTROL else "hall"))
    promise(not smtp.to("m3@members.test"), "the code went to the address that the clerk had replaced")
