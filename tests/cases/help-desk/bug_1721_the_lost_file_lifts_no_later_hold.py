"""The desk imports a file of 20 moves, then mends one of them, and is lost. The backup takes over and imports that file, as told.

In the control it merges a later copy."""


from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(30), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    set_up_mail(cluster, "annual")
    smtp, home = Smtp(), cluster.dir / "annual"
    cluster.copy("annual", "backup")
    moves = "id,email\n" + "".join(f"{n},moved{n}@members.test\n" for n in range(7, 27))
    (home / "moves.csv").write_text(moves)
    cluster.desk("annual", "import", "--list", "moves.csv")
    cluster.desk("annual", "amend", "7", "--set", "email=right7@members.test")
    if CONTROL:
        cluster.copy("annual", "later")
    cluster.desk("backup", "take-over")
    (cluster.dir / "backup/moves.csv").write_text(moves)
    cluster.desk("backup", "merge", "../later") if CONTROL else cluster.desk("backup", "import", "--list", "moves.csv")
    cluster.show("mail", cwd="backup")
    assert smtp.to("m2@members.test")
    astray = smtp.to("moved7@members.test")
    promise(not astray, f"the code went to the replaced mailbox, and counts: {astray and cluster.counts('backup', astray[0].link)}")
