"""The annual vote's letters are out, and it opens in two hours. An urgent vote on the same codes is held before it, and a member
votes there. In the control, the annual vote is over before the urgent one opens."""

import re

from rig import CONTROL, promises, until
from rig.cluster import PLAN, Cluster
from rig.console import Console, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    times = dict(cutoff="in 20s") if CONTROL else dict(open="in 2h", cutoff="in 3h", more='approve_by = "in 15s"')
    links = cluster.open_round("annual", members=members(10), **times)[1]
    if CONTROL:
        cluster.cast("annual", [links["9"], links["10"]])
    cluster.ok("new", "urgent", "--after", "annual")
    plan = cluster.dir / "urgent/round.toml"
    more = re.search("^register = .*", plan.read_text(), re.M)[0] + '\nauto_extend = "off"'
    plan.write_text(PLAN.format(open="in 30s", cutoff="in 1h", fewest=1, more=more, tail="").replace("Annual", "Urgent"))
    cluster.approve(cluster.propose("urgent"))
    until("a ballot in the urgent vote", lambda: cluster.vote("urgent", links["3"]).code == 0)

    smtp = Smtp()
    set_up_mail(cluster, "annual")
    found = Console(cluster).add("clerk").ok("POST", "votes/annual/desk/look-up", {"id": "3"})
    print("By command:", cluster.run("issuer", "look-up", "3", cwd="annual"))
    print(cluster.run("mail", "--reminder", "1", cwd="annual"))
    subjects = {mail.subject for mail in smtp.mails}
    promises(
        (found.get("standing") == "voted", f"member 3 has a receipt in the open vote, and the clerk is told {found}"),
        (subjects == {"Reminder: Urgent vote"}, f"the reminder went to {len(smtp.mails)} of 10, as {subjects}"),
    )
