"""After the backup the desk adds Eve as 31, revokes her, adds Zed as 31, and is lost. The newest export has Eve. In the control it has Zed."""


from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(30), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    set_up_mail(cluster, "annual")
    smtp, home = Smtp(), cluster.dir / "annual"
    cluster.copy("annual", "backup")
    eve, zed = "31,Eve Late,eve@members.test,5 Elm Road\n", "31,Zed Newcomer,zed@members.test,9 Oak Lane\n"
    (home / "late.csv").write_text("id,name,email,address\n" + eve)
    cluster.desk("annual", "add", "--list", "late.csv")
    cluster.desk("annual", "revoke", "31")
    (home / "late.csv").write_text("id,name,email,address\n" + zed)
    cluster.desk("annual", "add", "--list", "late.csv", "--request", "again")
    cluster.desk("backup", "take-over")
    with open(cluster.dir / "backup/members.csv", "a") as file:
        file.write(zed if CONTROL else eve)
    cluster.desk("backup", "import")
    cluster.show("mail", cwd="backup")
    assert smtp.to("m2@members.test")
    astray = smtp.to("eve@members.test")
    promise(not astray, f"the revoked member got the newcomer's code, and it counts: {astray and cluster.counts('backup', astray[0].link)}")
