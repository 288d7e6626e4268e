"""A late member gets their code by `parmix mail --again`, as from a clerk. The officer then runs `parmix mail` again.
In the control, both are plain runs."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    cluster.ok("mail", cwd="annual")
    (cluster.dir / "annual/late.csv").write_text("id,name,email\n11,Member 11,m11@members.test\n")
    change(cluster, "annual", "add", "--list", "late.csv")
    cluster.ok("mail", *([] if CONTROL else ["--again", "11"]), cwd="annual")
    print(cluster.ok("mail", cwd="annual"))
    links = [mail.link for mail in smtp.to("m11@members.test")]
    promise(len(links) == 1, f"{len(links)} mails with {len(set(links))} code went to one address")
