"""Member 5 is revoked, and a newcomer gets the id, with a row of their own. The members' list still has the old member's
row. It is then exported again, with every address in lower case. In the control it is left alone."""

from rig import CONTROL, edit, promise
from rig.cluster import Cluster
from rig.console import change, import_list, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10, lambda n: f"M{n}@members.test"), more="late_members = 5")
    folder, smtp = cluster.dir / "annual", Smtp()
    set_up_mail(cluster, "annual")
    change(cluster, "annual", "revoke", "5")
    (folder / "late.csv").write_text("id,name,email,address\n5,Zed Newcomer,zed@members.test,9 Other Road\n")
    print(change(cluster, "annual", "add", "--list", "late.csv").err)
    if not CONTROL:
        edit(folder / "members.csv", ",M5@", ",m5@")
    import_list(cluster, "annual")
    print(mailed := cluster.run("mail", cwd="annual"))
    assert mailed.code == (0 if CONTROL else 3), mailed
    stray = [it for it in smtp.mails if it.to.lower() == "m5@members.test"]
    print([it.data.split(b"To: ")[1][:50] for it in stray], "to Zed:", len(smtp.to("zed@members.test")))
    promise(all(cluster.vote("annual", it.link).code for it in stray), "the revoked member is mailed Zed's code, and votes")
