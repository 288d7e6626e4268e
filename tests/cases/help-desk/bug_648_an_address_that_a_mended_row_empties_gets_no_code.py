"""A late member's mailbox was someone else's, and they have none. The officer mends the row first, as the guide says, by
emptying that cell, and then reissues and mails. In the control, the mended row has another address."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp, late = Smtp(), cluster.dir / "annual/late.csv"
    set_up_mail(cluster, "annual")
    late.write_text("id,name,email,address\n11,Member 11,wrong@members.test,11 High Street\n")
    change(cluster, "annual", "add", "--list", "late.csv")
    cluster.ok("mail", cwd="annual")
    smtp.mails.clear()

    late.write_text(late.read_text().replace("wrong@members.test", "right@members.test" if CONTROL else ""))
    print(mended := cluster.run("issuer", "add", "--list", "late.csv", cwd="annual"))
    change(cluster, "annual", "reissue", "11")
    print(cluster.ok("mail", cwd="annual"))
    astray = [cluster.vote("annual", mail.link).code for mail in smtp.to("wrong@members.test")]
    promise(mended.code != 0 or 0 not in astray, "the new code went to the wrong mailbox too, and cast a ballot from there")
