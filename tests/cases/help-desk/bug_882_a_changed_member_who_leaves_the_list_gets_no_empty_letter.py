"""A new export lacks the rows of two members: one whom the desk has moved, and one whose mailbox a clerk has changed.

In the control the desk has done nothing for them. Both keep the rows on file.
"""

from rig import CONTROL, promises
from rig.cluster import Cluster
from rig.console import Console, change, import_list, set_up_mail
from rig.office import addresses
from rig.smtp import Smtp


def members(*without):
    rows = (f"{n},Name {n},m{n}@members.test,{n} High Street,{'North' if n % 2 else 'South'}\n" for n in range(1, 11) if n not in without)
    return "id,name,email,address,region\n" + "".join(rows)


with Cluster() as cluster:
    smtp, folder = Smtp(), cluster.dir / "annual"
    cluster.open_round("annual", members=members(), more='approve_by = "in 0s"\nconstituency_column = "region"')
    set_up_mail(cluster, "annual")
    if not CONTROL:
        change(cluster, "annual", "move", "6", "--to", "North")
        console = Console(cluster)
        assert console.settle(console.add("clerk"), "annual", kind="address", id="5", cells={"email": "new@members.test"}) == {"kind": "done"}
        console.process.kill()
    (folder / "members.csv").write_text(members(5, 6))
    refused = cluster.run("mail", cwd="annual")
    imported = import_list(cluster, "annual")
    cluster.ok("mail", cwd="annual")
    cluster.ok("issuer", "reissue", "5", "6", "--out", "again", cwd="annual")
    promises(
        (refused.code == 1 and "Not in the list" in imported.text, "nothing says that the export lacks two members"),
        (len(smtp.mails) == 10 and not addresses(folder / "letters-by-post"), "a member with no row in the export gets no mail"),
        (["High Street" in address for address in addresses(folder / "again")] == [True, True], "`reissue --out` writes letters with no address"),
    )
