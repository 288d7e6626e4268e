"""Member 3 has left and is revoked. Bob takes over the number, by a list under a new --request. The desk's disk refuses the row, and the officer runs
the command again. In the control the disk works."""

import subprocess

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp, folder = Smtp(), cluster.dir / "annual"
    set_up_mail(cluster, "annual")
    (folder / "late.csv").write_text("id,name,email,address\n11,Cy,cy@members.test,1 Old Road\n")
    change(cluster, "annual", "add", "--list", "late.csv")
    change(cluster, "annual", "revoke", "3")
    (folder / "late.csv").write_text("id,name,email,address\n3,Bob,bob@members.test,2 New Road\n")
    add, file = ("issuer", "add", "--list", "late.csv", "--request", "bob"), folder / "desk.sqlite"
    CONTROL or subprocess.run(["mount", "--bind", "-o", "ro", file, file], check=True)
    print(cluster.run(*add, cwd="annual"))
    CONTROL or subprocess.run(["umount", file], check=True)
    print(cluster.run(*add, cwd="annual"))
    print(cluster.ok("mail", cwd="annual"))
    for mail in smtp.to("m3@members.test"):
        promise(cluster.vote("annual", mail.link).code != 0, "the repeat was refused, and Bob's code went to the revoked member, who voted")
    promise(smtp.to("bob@members.test"), "Bob got no code")
