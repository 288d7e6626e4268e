"""docs/help-desk.md: "so an old list can be run again".

Monday's list has a wrong mailbox. The officer mends it by a row of its own, and reissues. Later a member is appended to Monday's
list, which is run again. The control adds that member by a new list."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, members, set_up_mail
from rig.smtp import Smtp

HEAD, WRONG = "id,name,email,address\n", "11,Member 11,stranger@members.test,11 High Street\n"

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp, folder = Smtp(), cluster.dir / "annual"
    set_up_mail(cluster, "annual")
    (folder / "monday.csv").write_text(HEAD + WRONG)
    change(cluster, "annual", "add", "--list", "monday.csv")
    (folder / "mended.csv").write_text(HEAD + WRONG.replace("stranger", "m11"))
    change(cluster, "annual", "add", "--list", "mended.csv")
    change(cluster, "annual", "reissue", "11")
    cluster.ok("mail", cwd="annual")
    assert smtp.to("m11@members.test") and not smtp.to("stranger@members.test")
    (folder / "monday.csv").write_text(HEAD + ("" if CONTROL else WRONG) + "12,Member 12,m12@members.test,12 High Street\n")
    print(cluster.run("issuer", "add", "--list", "monday.csv", cwd="annual"))
    cluster.ok("mail", cwd="annual")
    for mail in smtp.to("stranger@members.test"):
        promise(cluster.vote("annual", mail.link).code != 0, "the reissued code went to the wrong mailbox, and its reader voted")
