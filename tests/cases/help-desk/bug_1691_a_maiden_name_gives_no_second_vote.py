"""Member 2 marries, and an import takes her new name. A late list then has her under a fresh id, exactly as the first list had her.

In the control `amend` brings the new name.
"""

from rig import CONTROL, edit, promise
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society().replace("2,Member 2,", "2,Ann Smith,"), more=HEAD)
    cluster.await_desk("annual")
    folder, head = cluster.dir / "annual", "id,name,email,address,class\n"
    first = cluster.invite("annual")["2"]
    if CONTROL:
        cluster.done("annual", "amend", "2", "--set", "name=Ann Jones")
    else:
        edit(folder / "members.csv", "Ann Smith", "Ann Jones")
        cluster.done("annual", "import")
    (folder / "late.csv").write_text(head + "42,Ann Smith,m2@members.test,2 High Street,Savers\n")
    said = cluster.desk("annual", "add", "--list", "late.csv")
    cast = [cluster.vote("annual", link).code for link in [first] + ([link_in(said)] if "Link" in said.out else [])]
    promise(cast.count(0) == 1, "a member was added again with the very name, mailbox and street of the first list, and has voted twice")
