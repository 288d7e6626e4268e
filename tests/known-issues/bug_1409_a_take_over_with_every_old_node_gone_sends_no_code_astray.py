"""The desk changes a mailbox, passes the roll to new bodies, and is lost. All old nodes stop.

A backup takes over, and says yes to its own list, which lacks that change.
"""

import shutil

from rig import promise
from rig.console import members, set_up_mail
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    first, _ = cluster.hold("annual", members=members(10))
    cluster.await_retirement(first)
    set_up_mail(cluster, "annual")
    cluster.copy("annual", "backup")
    cluster.desk("annual", "amend", "7", "--set", "email=new7@members.test")
    old, names = list(cluster.names), cluster.new_bodies("federation-2", 5)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.pass_roll("autumn", names, old)
    for name in old:
        cluster.stop(name)
    shutil.copy(cluster.dir / "annual/successor.json", cluster.dir / "backup")
    cluster.skip(4400)
    cluster.await_vote("autumn", names)
    cluster.desk("backup", "take-over")
    cluster.desk("backup", "import")
    smtp = Smtp()
    cluster.show("mail", "--reminder", "1", cwd="backup")
    assert smtp.to("m6@members.test")
    promise(not smtp.to("m7@members.test"), "the code went to the replaced mailbox")
