"""A desk adds Ann as 21. The membership system later gives 21 to Bob, and the list is exported again. The control's Bob is 22."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, import_list, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(20), more="late_members = 10")
    folder, smtp = cluster.dir / "annual", Smtp()
    set_up_mail(cluster, "annual")
    (folder / "late.csv").write_text("id,name,email,address\n21,Ann,ann@members.test,1 Low Road\n")
    change(cluster, "annual", "add", "--list", "late.csv")
    cluster.ok("mail", cwd="annual")
    anns = smtp.to("ann@members.test")[0].link
    (folder / "members.csv").write_text(members(20) + f"{22 if CONTROL else 21},Bob,bob@members.test,2 Mill Lane\n")
    import_list(cluster, "annual")
    print(mailed := cluster.run("mail", cwd="annual"))
    assert mailed.code == (0 if CONTROL else 3), mailed
    bobs = [mail.link for mail in smtp.to("bob@members.test")]
    for link in bobs:
        print("Bob votes:", cluster.vote("annual", link).code)
    print("Ann votes:", voted := cluster.vote("annual", anns, answer="No"))
    promise(anns not in bobs and voted.code == 0, "Ann's code was mailed to Bob with no warning. He voted with it, and she was refused")
