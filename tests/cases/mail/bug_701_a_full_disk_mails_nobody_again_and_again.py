"""`parmix mail` is run four times on a full disk, and once more with room. In the control there is always room."""

from collections import Counter

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members, set_up_mail
from rig.disk import Disk
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("vote", members=members(5))
    set_up_mail(cluster, "vote", connections=1)
    smtp, disk = Smtp(), Disk(cluster.dir / "vote")
    # A desk's first command writes to the store, which would stop a mailing before any mail.
    cluster.ok("issuer", "import", cwd="vote")
    CONTROL or disk.fill()
    for _ in range(4):
        print(cluster.run("mail", cwd="vote"))
    disk.free()
    cluster.ok("mail", cwd="vote")
    print(got := Counter(mail.to for mail in smtp.mails))
    promise(max(got.values()) <= 2, f"one member got the same code {max(got.values())} times, with no kill and no lost connection")
