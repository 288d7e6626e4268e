"""The bodies approve a correction of the dates while the codes are being mailed. The control has it approved before."""

import time

from rig import CONTROL, promises, until
from rig.console import members, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

with Bodies() as cluster:
    cluster.open_round("annual", members=members(10), open="in 30m", more=AT_ONCE)
    set_up_mail(cluster, "annual", connections=1)

    def correct():
        cluster.edit("annual", "Annual vote", "Corrected vote")
        cluster.edit("annual", '"in 1h"', '"in 45m"')
        cluster.approve(cluster.propose("annual"))
        until("the correction's key", lambda: cluster.get("n0", cluster.path("annual") + "/v1/key"))
        time.sleep(5)

    acts = {} if CONTROL else {"m2@members.test": correct}
    if CONTROL:
        correct()
    smtp = Smtp(on_taken=lambda mail: acts.pop(mail.to, lambda: None)())
    print(said := cluster.run("mail", cwd="annual"))
    print([(mail.to, mail.subject) for mail in smtp.mails])
    promises(
        ("voting is over" not in said.text, f"voting has not begun, yet the mailing ends with 'voting is over' after {len(smtp.mails)} of 10"),
        (all("Corrected" in mail.subject for mail in smtp.mails[3:]), "mail names the replaced round and its dates"),
    )
