"""K9. The desk changes a member's mailbox. The old nodes stop, and a copy of the desk from before that change proposes new bodies.

In the control the old nodes still run.
"""

from rig import CONTROL, promise
from rig.console import members, set_up_mail
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    first, links = cluster.hold("annual", members=members(10))
    cluster.await_retirement(first)
    cluster.copy("annual", "backup")
    cluster.desk("annual", "amend", "7", "--set", "email=new7@members.test")
    names = cluster.new_bodies("federation-2", 5)
    for name in [] if CONTROL else cluster.names:
        cluster.stop(name)
    cluster.later("autumn", "backup", "federation-2", open="in 70m", cutoff="in 5h")
    if CONTROL:
        assert "another copy of this desk" in cluster.show("propose", cwd="autumn").err
    else:
        cluster.pass_roll("autumn", names, cluster.names[:4], "backup")
        cluster.skip(4400)
        cluster.await_vote("autumn", names)
        smtp = Smtp()
        set_up_mail(cluster, "backup")
        cluster.show("mail", "--reminder", "1", cwd="backup")
        astray = smtp.to("m7@members.test")
        promise(not astray, f"the code went to the replaced mailbox, and counts: {astray and cluster.counts('autumn', astray[0].link)}")
