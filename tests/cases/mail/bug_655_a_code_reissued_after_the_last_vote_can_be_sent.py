"""The vote is over, and no other is proposed yet. The desk replaces a code, which serves the whole term."""

from rig import promise
from rig.console import change, members, set_up_mail
from rig.operator import Bodies
from rig.smtp import Smtp

with Bodies() as cluster:
    cluster.hold("annual", members=members(10))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    reissued = change(cluster, "annual", "reissue", "3")
    print(cluster.run("mail", "--again", "3", cwd="annual"))
    promise([mail.link in reissued.out for mail in smtp.mails] == [True], "the old code is void, and the new one cannot be sent")
