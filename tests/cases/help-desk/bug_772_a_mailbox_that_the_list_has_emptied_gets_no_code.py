"""A late member's wrong mailbox is emptied in the members' list, and gets no new code. The control's is a first member."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, import_list, set_up_mail
from rig.smtp import Smtp

HEAD = "id,name,email,address,region\n"
MEMBERS = HEAD + "".join(f"{n},Member {n},m{n}@m.test,{n} High Street,{['Isles', 'North'][n % 2]}\n" for n in range(101, 141))
MORE = 'constituency_column = "region"\nlate_members = 20'

with Cluster() as cluster:
    _, links = cluster.open_round("annual", members=MEMBERS, more=MORE)
    folder = cluster.dir / "annual"
    change(cluster, "annual", "reissue", "140")  # waits for the desk to open
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    # The membership system's new export has a late member.
    eve = "501,Eve,wrong@m.test,1 Oak Road,Isles\n"
    (folder / "members.csv").write_text(MEMBERS + eve)
    (folder / "late.csv").write_text(HEAD + eve)
    change(cluster, "annual", "add", "--list", "late.csv")
    cluster.ok("mail", cwd="annual")
    id, wrong = ("101", "m101@m.test") if CONTROL else ("501", "wrong@m.test")
    (folder / "members.csv").write_text((MEMBERS + eve).replace(wrong, ""))
    import_list(cluster, "annual")
    change(cluster, "annual", "reissue", id)
    print(cluster.ok("mail", cwd="annual"))
    later = smtp.to(wrong)[1:]
    promise(not later, f"the new code went to the emptied mailbox, and submit exits with {later and cluster.vote('annual', later[0].link).code}")
