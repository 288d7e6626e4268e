"""A workbook gives what a clean file would, and each code goes to its own member.

A workbook with the format "2027-"000 gives the late member 2027-001 a new mailbox. In the control that id is text.
"""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, members, set_up_mail
from rig.smtp import Smtp
from rig.workbook import workbook

with Cluster() as cluster:
    server, vote = Smtp(), cluster.dir / "vote"
    _, links = cluster.open_round("vote", members=members(12))
    set_up_mail(cluster, "vote")
    (vote / "late.csv").write_text("id,name,email,address\n2027-001,Ann Late,ann@members.test,9 New Road\n")
    change(cluster, "vote", "add", "--list", "late.csv", "--expect", 1, "--unusual-id")

    rows = [["id", "email"], ["2027-001" if CONTROL else 1, "ann.late@members.test"]]
    workbook(vote / "mailboxes.xlsx", {"Changes": rows}, '"2027-"000')
    print(cluster.run("issuer", "import", "--list", "mailboxes.xlsx", cwd="vote", say="yes\n"))
    print(cluster.ok("mail", cwd="vote"))
    promise(links["1"] not in [mail.link for mail in server.to("ann.late@members.test")], "member 1's code went to the mailbox of 2027-001")
