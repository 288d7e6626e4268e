"""P47, P48: mending a late member's row as help-desk.md says undoes no revocation. The control has no reissue, so it needs no --request."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, set_up_mail
from rig.smtp import Smtp

HEAD = "id,name,email,address,region\n"
MEMBERS = HEAD + "".join(f"{n},Member {n},m{n}@m.test,{n} High Street,{['Isles', 'North'][n % 2]}\n" for n in range(101, 141))
MORE = 'constituency_column = "region"\nlate_members = 20'

with Cluster() as cluster:
    _, links = cluster.open_round("annual", members=MEMBERS, more=MORE)
    folder = cluster.dir / "annual"
    change(cluster, "annual", "reissue", "140")  # waits for the desk to open
    rows = "501,Eve,wrong@m.test,1 Oak Road,Isles\n502,Fay,fay@m.test,5 Elm Road,North\n"
    (folder / "late.csv").write_text(HEAD + rows)
    change(cluster, "annual", "add", "--list", "late.csv")
    change(cluster, "annual", "revoke", "502")
    if not CONTROL:
        change(cluster, "annual", "reissue", "501")
    (folder / "late.csv").write_text(HEAD + rows.replace("wrong@", "eve@"))
    print(said := cluster.run("issuer", "add", "--list", "late.csv", cwd="annual"))
    if not CONTROL:  # "Once a member's code has been reissued, mending their row takes a new --request."
        print(cluster.run("issuer", "add", "--list", "late.csv", "--request", "mend-eve", cwd="annual"))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    cluster.ok("mail", cwd="annual")
    assert smtp.to("eve@m.test")
    promise(all(cluster.vote("annual", it.link).code for it in smtp.to("fay@m.test")), "Fay, who was revoked, is mailed a code and votes")
