"""A member changes mailbox, leaves, and is added again with the first mailbox. In the control she comes back with a third one."""

from rig import CONTROL, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

AT_WORK, GIVEN = "five@employer.test", "five@home.test" if CONTROL else "m5@members.test"

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    cluster.done("annual", "amend", "5", "--set", f"email={AT_WORK}")
    cluster.done("annual", "revoke", "5")
    (cluster.dir / "annual/late.csv").write_text(f"id,name,email,address,class\n5,Member 5,{GIVEN},5 High Street,Savers\n")
    added = cluster.done("annual", "add", "--list", "late.csv")
    print(sent := cluster.run("mail", "--again", "5", cwd="annual", say="yes\n"))
    is_told = AT_WORK in added.text + sent.text
    promise(is_told or smtp.to(GIVEN), f"she was added with {GIVEN}, and with no word of it her code went to {[mail.to for mail in smtp.mails]}")
