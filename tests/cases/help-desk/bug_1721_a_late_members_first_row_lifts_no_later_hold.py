"""The desk adds Eve, mends her mailbox, and is lost. The backup takes over and files the late list, as told.

In the control that list has the right mailbox."""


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
    late = "id,name,email,address\n31,Eve Late,typo@members.test,5 Elm Road\n"
    (home / "late.csv").write_text(late)
    cluster.desk("annual", "add", "--list", "late.csv")
    cluster.desk("annual", "amend", "31", "--set", "email=eve@members.test")
    cluster.desk("backup", "take-over")
    (cluster.dir / "backup/late.csv").write_text(late.replace("typo@", "eve@") if CONTROL else late)
    cluster.desk("backup", "import", "--list", "late.csv")
    cluster.show("mail", cwd="backup")
    assert smtp.to("m2@members.test")
    astray = smtp.to("typo@members.test")
    promise(not astray, f"the code went to the replaced mailbox, and counts: {astray and cluster.counts('backup', astray[0].link)}")
