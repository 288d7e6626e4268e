"""P198, P263: addresses that were pasted with an invisible character in front. The control's are clean."""

from rig import CONTROL, promise, smtp
from rig.cluster import Cluster
from rig.console import members, rows, set_up_mail

MARKS = {} if CONTROL else {1: "\u200b", 2: "\u200e", 3: "\ufeff"}
say = smtp.Talk.say
# As Postfix does by default.
smtp.Talk.say = lambda self, line: say(self, "250-mail.test\r\n250-8BITMIME\r\n250 SMTPUTF8" if line == "250 mail.test" else line)

with Cluster() as cluster:
    cluster.open_round("annual", members=members(20, lambda n: f"{MARKS.get(n, '')}m{n}@members.test"))
    server = smtp.Smtp()
    set_up_mail(cluster, "annual")
    print(cluster.run("mail", cwd="annual"))
    listed = [row["id"] for row in rows(cluster.dir / "annual/not-mailed.csv")]
    missed = [n for n in "123" if not server.to(f"m{n}@members.test") and n not in listed]
    promise(not missed, f"members {missed} get neither mail nor letter: it went to {ascii([it.to for it in server.mails if not it.to.isascii()])}")
