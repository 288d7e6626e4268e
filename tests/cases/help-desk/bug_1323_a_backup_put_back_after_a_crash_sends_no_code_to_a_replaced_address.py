"""A desk is backed up, and a member's mailbox is then replaced. A later command dies in a commit, and the officer puts
the backup of desk.sqlite back. The control has no crash."""

import shutil

from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp
from rig.stores import crash_in_a_commit

with Bodies() as cluster:
    cluster.open_round("a", members=members(12), more=AT_ONCE)
    change(cluster, "a", "revoke", "12")
    cluster.copy("a", "backup")
    change(cluster, "a", "amend", "7", "--set", "email=new7@members.test")
    if not CONTROL:
        crash_in_a_commit(cluster, "a", "reissue", "3")
    shutil.copy(cluster.dir / "backup/desk.sqlite", cluster.dir / "a/desk.sqlite")

    server = Smtp()
    set_up_mail(cluster, "a")
    said = cluster.run("mail", cwd="a")
    print(said)
    for mail in server.to("m7@members.test"):
        vote = cluster.vote("a", mail.link)
        promise(False, f"a backup that lacks a change passed for current, and mailed a code to the replaced mailbox. A vote with it: {vote}")
