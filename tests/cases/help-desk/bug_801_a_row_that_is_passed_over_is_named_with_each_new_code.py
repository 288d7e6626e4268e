"""P231: a desk adds "Jon Smith" with a wrong address. The next export has his row right, as "John Smith". His letter has not come,
so it is reissued. In the control the list has the desk's spelling of his name."""

from rig import CONTROL, promise
from rig.console import change, import_list, members, set_up_mail
from rig.office import merge_rows
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

with Bodies() as cluster:
    cluster.open_round("annual", members=members(20), more=AT_ONCE + "late_members = 9\nreissues = 9\n")
    folder, smtp = cluster.dir / "annual", Smtp()
    set_up_mail(cluster, "annual")
    (folder / "late.csv").write_text("id,name,email,address\n21,Jon Smith,jon@wrong.test,1 Wrong Road\n")
    change(cluster, "annual", "add", "--list", "late.csv")
    (folder / "members.csv").write_text(members(20) + f"21,{'Jon' if CONTROL else 'John'} Smith,john@right.test,9 Right Road\n")
    refused = [cluster.run(*command, cwd="annual").code for command in (("issuer", "reissue", "21", "--out", "new"), ("mail", "--again", "21"))]
    promise(refused == [1, 1] and not smtp.mails, "a code is sent before the officer has seen the export's row")
    print(imported := import_list(cluster, "annual"))
    if not CONTROL:
        held = cluster.run("mail", "--again", "21", cwd="annual")
        promise("CONFLICTS" in imported.text and held.code == 1 and not smtp.mails, "a code goes though the row may be another person's")
        (folder / "right.csv").write_text("id,name,email,address\n21,John Smith,john@right.test,9 Right Road\n")
        cluster.ok("issuer", "import", "--list", "right.csv", cwd="annual", say="yes\n")
    cluster.ok("issuer", "reissue", "21", "--out", "new", cwd="annual")
    cluster.ok("mail", "--again", "21", cwd="annual")
    to = [merge_rows(folder / "new")[0]["address"], *(it.to for it in smtp.mails)]
    promise(to == ["9 Right Road", "john@right.test"], f"the new code goes to {to}, with no warning")
