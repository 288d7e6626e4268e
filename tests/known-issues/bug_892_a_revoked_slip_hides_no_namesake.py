"""A slip is added and revoked, and the member is added rightly. Another desk then adds a third spelling of that id, as in bug 888's
case. The hall has none of them on file, and its export has the third. In the control there was no slip."""

from rig import CONTROL, promises
from rig.console import change, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

MEMBERS = "id,name,email\n" + "".join(f"2024-000{n},Member {n},m{n}@m.test\n" for n in range(1, 9))

with Bodies() as cluster:
    cluster.open_round("vote", members=MEMBERS, more=AT_ONCE + "late_members = 5\n")
    cluster.copy("vote", "hall")
    cluster.copy("vote", "annex")
    if not CONTROL:
        change(cluster, "vote", "add", "2024-00500")
        change(cluster, "vote", "revoke", "2024-00500")
    change(cluster, "vote", "add", "2024-0500", "--other-person")
    change(cluster, "annex", "add", "2024-500", "--other-person")
    (cluster.dir / "hall/members.csv").write_text(MEMBERS + "2024-500,Eve,eve@m.test\n")
    smtp = Smtp()
    set_up_mail(cluster, "hall")
    print(cluster.run("mail", cwd="hall"))
    reissue = cluster.run("issuer", "reissue", "2024-500", cwd="hall")
    promises((not smtp.to("eve@m.test"), "the later namesake is mailed a code"), (reissue.code != 0, "and is reissued"))
