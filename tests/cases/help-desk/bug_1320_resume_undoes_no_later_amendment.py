"""A revoked member is added again, with no certain answer. A clerk mends the member's mailbox, and the desk then runs `resume`.

In the control the addition is answered.
"""

import time

from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(10), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    cluster.desk("annual", "revoke", "5")
    (cluster.dir / "annual/late.csv").write_text("id,name,email,address\n5,Member 5,wrong@members.test,5 High Street\n")
    away = [] if CONTROL else ["n0", "n4"]
    for name in away:
        cluster.stop(name)
    said = cluster.show("issuer", "add", "--list", "late.csv", "--patience", "3", cwd="annual")
    assert said.code == (0 if CONTROL else 4), said
    for name in away:
        cluster.start(name)
    cluster.await_readiness()
    time.sleep(3)
    amended = cluster.show("issuer", "amend", "5", "--set", "email=eve@members.test", cwd="annual")
    cluster.show("issuer", "resume", cwd="annual")
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    cluster.show("mail", cwd="annual")
    print([mail.to for mail in smtp.mails])
    astray = smtp.to("wrong@members.test")
    promise(
        amended.code or not astray, f"the code went to the mailbox that `amend` had replaced, and counts: {astray and cluster.counts('annual', astray[0].link)}"
    )
