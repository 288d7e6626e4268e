"""The copy in charge mails every code, and is then merged into the other. In the control the other one has done the mailing."""

from rig import CONTROL, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    cluster.copy("annual", "hall")
    cluster.ok("mail", cwd="annual" if CONTROL else "hall", say="yes\n")
    cluster.done("hall", "amend", "5", "--set", "email=five@home.test")
    cluster.done("annual", "merge", "../hall")
    print(cluster.ok("mail", cwd="annual", say="yes\n"))
    promise(len(smtp.mails) == 21, f"one of 20 members has a new address, and {len(smtp.mails) - 20} more mails went")
