"""A late member is added with her whole name in the first column of names. The membership system then gives her id to a member
who has only a surname. He must not get her code. In the control her surname is in its own column."""

from rig import CONTROL, promise
from rig.console import change, import_list, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

HEAD = "id,first name,surname,email,address\n"
with Bodies() as cluster:
    smtp = Smtp()
    rows = "".join(f"{n},First{n},Last{n},m{n}@members.test,{n} High Street\n" for n in range(1, 11))
    cluster.open_round("annual", members=HEAD + rows, more=AT_ONCE + "late_members = 5\n")
    set_up_mail(cluster, "annual")
    (cluster.dir / "annual/late.csv").write_text(f"{HEAD}11,{'Ann,Lee' if CONTROL else 'Ann Lee,'},ann@members.test,1 Oak Road\n")
    change(cluster, "annual", "add", "--list", "late.csv")
    (cluster.dir / "annual/members.csv").write_text(HEAD + rows + "11,,Stone Farms,stone@members.test,9 Elm Road\n")
    import_list(cluster, "annual")
    print(mailed := cluster.run("mail", cwd="annual"))
    assert mailed.code == 3 and len(smtp.mails) == 10, mailed
    stolen = [mail.link for mail in smtp.to("stone@members.test") if mail.link]
    promise(not stolen, f"a stranger is mailed a late member's code, and votes: {stolen and cluster.vote('annual', stolen[-1])}")
