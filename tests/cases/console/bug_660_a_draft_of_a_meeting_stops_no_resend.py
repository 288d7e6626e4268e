"""While a single vote is open, its settings gain a table for a meeting, which nobody proposes."""

from rig import promise
from rig.cluster import Cluster
from rig.console import members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp, plan = Smtp(), cluster.dir / "annual/round.toml"
    set_up_mail(cluster, "annual")
    plan.write_text(plan.read_text() + "\n[series]\n")
    said = cluster.run("mail", "--again", "3", cwd="annual")
    promise(smtp.to("m3@members.test"), f"the draft stopped the resend: {said}")
