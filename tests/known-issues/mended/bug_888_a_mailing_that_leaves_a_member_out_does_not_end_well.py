"""M0315 and 315 are two people. The main desk adds the first, and the hall the second, with --other-person. The next export has both.
In the control the main desk adds both."""

from rig import CONTROL, promise
from rig.console import change, rows, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

MEMBERS = "id,name,email\n" + "".join(f"M000{n},Member {n},m{n}@m.test\n" for n in range(1, 9)) + "17,Associate,a@m.test\n"

with Bodies() as cluster:
    cluster.open_round("vote", members=MEMBERS, more=AT_ONCE + "late_members = 5\n")
    cluster.copy("vote", "hall")
    change(cluster, "vote", "add", "M0315")
    change(cluster, "vote" if CONTROL else "hall", "add", "315", "--other-person")
    (cluster.dir / "vote/members.csv").write_text(MEMBERS + "M0315,Ann,ann@m.test\n315,Bo,bo@m.test\n")
    smtp = Smtp()
    set_up_mail(cluster, "vote")
    print(said := cluster.run("mail", "--json", cwd="vote"), rows(cluster.dir / "vote/not-mailed.csv"))
    promise(smtp.to("bo@m.test") or said.code != 0, "a true member gets neither mail nor letter, and mail exits with 0 and counts nobody")
