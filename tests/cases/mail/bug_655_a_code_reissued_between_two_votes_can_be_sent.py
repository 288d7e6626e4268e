"""The first vote is over, and a later one on the same codes is approved but not open. The desk replaces a code, and must
then be able to send it. In the control, the first vote is still open."""

import re

from rig import CONTROL, promise, until
from rig.cluster import PLAN, Cluster
from rig.console import Console, change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.cast("annual", list(cluster.open_round("annual", members=members(10))[1].values())[5:])
    change(cluster, "annual", "reissue", "1")
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    cluster.ok("new", "autumn", "--after", "annual")
    plan = cluster.dir / "autumn/round.toml"
    more = re.search("^register = .*", plan.read_text(), re.M)[0] + '\nauto_extend = "off"'
    plan.write_text(PLAN.format(open="in 2h", cutoff="in 3h", fewest=1, more=more, tail="").replace("Annual", "Autumn"))
    cluster.approve(cluster.propose("autumn"))
    until("the later vote to be ready", lambda: cluster.stage("autumn"))
    if not CONTROL:
        cluster.close("annual")

    console = Console(cluster)
    clerk = console.add("clerk")
    replaced = console.settle(clerk, "annual", kind="reissue", id="3")
    sent = clerk.ask("POST", "votes/annual/desk/resend", {"id": "3"})
    print("Replace the code:", replaced, "\nSend it:", sent, "\nBy command:", cluster.run("mail", "--again", "3", cwd="annual"))
    promise(
        replaced.get("kind") != "done" or smtp.to("m3@members.test"),
        f"the old code is void, and the new one cannot be sent: {sent}",
    )
