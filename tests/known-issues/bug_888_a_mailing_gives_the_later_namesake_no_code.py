"""Two namesakes are on the board, and the hall has neither on file, as after a race whose answers were lost. Nobody revokes the
later one, and the hall's next export has that spelling. In the control it is revoked, as the repeated addition asks."""

from rig import CONTROL, promise
from rig.console import change, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

MEMBERS = "id,name,email\n" + "".join(f"2024-000{n},Member {n},m{n}@m.test\n" for n in range(1, 9))

with Bodies() as cluster:
    cluster.open_round("vote", members=MEMBERS, more=AT_ONCE + "late_members = 5\n")
    cluster.copy("vote", "hall")
    cluster.copy("vote", "annex")
    change(cluster, "vote", "add", "2024-0315")
    change(cluster, "annex", "add", "2024-315", "--other-person")
    if CONTROL:
        change(cluster, "hall", "revoke", "2024-315")
    (cluster.dir / "hall/members.csv").write_text(MEMBERS + "2024-315,Eve,eve@m.test\n")
    smtp = Smtp()
    set_up_mail(cluster, "hall")
    print(cluster.run("mail", cwd="hall"))
    assert smtp.to("m1@m.test")
    promise(not smtp.to("eve@m.test"), "the later namesake is mailed a code")
