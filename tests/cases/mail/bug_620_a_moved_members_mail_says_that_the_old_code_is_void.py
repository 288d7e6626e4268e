"""A member is moved to another constituency, which voids their code. In the control, their code is reissued."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    roll = "".join(f"{n},Member {n},m{n}@members.test,{'North' if n % 2 else 'Isles'}\n" for n in range(1, 21))
    links = cluster.open_round("annual", members="id,name,email,region\n" + roll, more='constituency_column = "region"')[1]
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    (cluster.dir / "annual/mail.txt").write_text("Subject: {{ 'Replaced' if replaces else 'First' }}\n\n{{ link }}\n")
    change(cluster, "annual", *(["reissue", "3"] if CONTROL else ["move", "3", "--to", "Isles"]))
    assert cluster.vote("annual", links["3"]).code == 3
    cluster.ok("mail", "--again", "3", cwd="annual")
    promise(smtp.mails[0].subject == "Replaced", "the earlier code no longer works, and `replaces` is false")
