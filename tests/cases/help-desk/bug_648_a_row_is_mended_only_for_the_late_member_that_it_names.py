"""A late member's code was replaced, and the officer then mends their row. Another row of that list has, by a slip, the id of a
member who was on the roll from the start."""

from rig import promises
from rig.cluster import Cluster
from rig.console import change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp, late = Smtp(), cluster.dir / "annual/late.csv"
    set_up_mail(cluster, "annual")
    late.write_text("id,name,email\n11,Member 11,wrong@members.test\n")
    change(cluster, "annual", "add", "--list", "late.csv")
    change(cluster, "annual", "reissue", "11")
    late.write_text("id,name,email\n11,Member 11,right@members.test\n")
    print(mended := cluster.run("issuer", "add", "--list", "late.csv", "--request", "mend", cwd="annual"))
    late.write_text("id,name,email\n10,Member 12,stranger@members.test\n")
    print(slipped := cluster.run("issuer", "add", "--list", "late.csv", cwd="annual"))
    cluster.ok("mail", "--again", "10", "11", cwd="annual")
    reached = [mail.to for mail in smtp.mails]
    promises(
        (reached == ["m10@members.test", "right@members.test"], f"the codes went to {reached}"),
        ((mended.code, slipped.code) == (0, 3), "the exit codes do not say which row was filed"),
    )
