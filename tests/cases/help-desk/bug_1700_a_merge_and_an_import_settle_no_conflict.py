"""An export has a stranger under id 7. A copy of the desk imports it, which makes a conflict, and is merged.

The desk then imports the same export. Nobody settles anything. In the control the desk itself imports it both times.
"""

from rig import CONTROL, edit, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp, folder = Smtp(), cluster.dir / "annual"
    edit(folder / "members.csv", "7,Member 7,m7@members.test", "7,Sam Stranger,sam@stranger.test")
    cluster.copy("annual", "hall")
    cluster.desk("annual" if CONTROL else "hall", "import")
    if not CONTROL:
        cluster.desk("annual", "merge", "../hall")
    cluster.desk("annual", "import")
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("m1@members.test")
    cast = [cluster.vote("annual", mail.link).code for mail in smtp.to("sam@stranger.test")]
    promise(0 not in cast, "a conflict that nobody settled is gone, and the stranger has voted with the member's code")
