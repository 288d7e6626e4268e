"""help-desk.md: "Once a member's code has been reissued, mending their row takes a new `--request`". An officer names every run. Tuesday's list has a
wrong mailbox, which is mended, and the code reissued. Tuesday's command is run again with one more row. In the control that list has only the new row."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, members, set_up_mail
from rig.smtp import Smtp

HEAD, WRONG = "id,name,email,address\n", "11,Member 11,stranger@members.test,11 High Street\n"

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp, folder = Smtp(), cluster.dir / "annual"
    set_up_mail(cluster, "annual")
    change(cluster, "annual", "reissue", "1")

    def add(name, rows):
        (folder / f"{name}.csv").write_text(HEAD + rows)
        print(name, cluster.run("issuer", "add", "--list", f"{name}.csv", "--request", name, cwd="annual"))

    add("monday", WRONG)
    add("tuesday", WRONG + "12,Member 12,m12@members.test,12 High Street\n")
    add("mend", WRONG.replace("stranger", "m11"))
    change(cluster, "annual", "reissue", "11")
    cluster.ok("mail", cwd="annual")
    assert smtp.to("m11@members.test") and not smtp.to("stranger@members.test")
    add("tuesday", ("" if CONTROL else WRONG) + "13,Member 13,m13@members.test,13 High Street\n")
    cluster.ok("mail", cwd="annual")
    for mail in smtp.to("stranger@members.test"):
        promise(cluster.vote("annual", mail.link).code != 0, "the reissued code went to the wrong mailbox, and its reader voted")
