"""P246, P48, help-desk.md: a late row that bears the id of a member of the first list gets no code. The control leaves the move out."""

from rig import CONTROL, promises
from rig.cluster import Cluster
from rig.console import change, set_up_mail
from rig.office import addresses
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
    id = "108" if CONTROL else "107"  # 108 is in the Isles from the start
    if not CONTROL:
        change(cluster, "annual", "move", id, "--to", "Isles")
    (folder / "late.csv").write_text(f"{HEAD}{id},Zed Newcomer,zed@m.test,9 Other Road,Isles\n")
    print(said := cluster.run("issuer", "add", "--list", "late.csv", "--out", "late", cwd="annual"))
    cluster.ok("mail", cwd="annual")
    taken = [cluster.vote("annual", mail.link).code for mail in smtp.to("zed@m.test")]
    promises(
        (said.code != 0, f"the row is taken, and {id}'s code is in a letter to {addresses(folder / 'late')}"),
        (0 not in taken, f"Zed was mailed {id}'s code, and has voted with it"),
        (smtp.to(f"m{id}@m.test"), f"member {id} gets no mail"),
    )
