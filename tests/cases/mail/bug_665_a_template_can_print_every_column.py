"""The list has a column "First Name". The case tries each likely way to write it. In the control it is "First_Name"."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members, set_up_mail
from rig.smtp import Smtp

SPELLINGS = ["first_name", "firstname", "first name", *(f'{it}["first name"]' for it in ("row", "member", "columns", "cells"))]

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10).replace("name", "First_Name" if CONTROL else "First Name", 1))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    for spelling in SPELLINGS:
        (cluster.dir / "annual/mail.txt").write_text("Subject: Vote\n\nDear {{ %s }},\n{{ link }}\n" % spelling)
        print(spelling, cluster.run("mail", "--sample", "vote@union.test", cwd="annual"))
    promise(any("Dear Member 1," in mail.body for mail in smtp.mails), "no template can print the column")
