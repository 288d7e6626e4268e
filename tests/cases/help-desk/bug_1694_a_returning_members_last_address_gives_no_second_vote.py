"""An import changes member 2's mailbox and street. She is revoked, and comes back by `add --list` at another address.

The list catches up. A late list then has her under a fresh id, as the first import had her. In the control the list catches up first.
"""

from rig import CONTROL, edit, promise
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    folder, head = cluster.dir / "annual", "id,name,email,address,class\n"
    edit(folder / "members.csv", "m2@members.test,2 High Street", "two@work.test,8 Bay Road")
    cluster.done("annual", "import")
    cluster.done("annual", "revoke", "2")
    if CONTROL:
        edit(folder / "members.csv", "two@work.test,8 Bay Road", "deux@home.test,61 Cliff Walk")
        cluster.done("annual", "import")
    (folder / "back.csv").write_text(head + "2,Member 2,deux@home.test,61 Cliff Walk,Savers\n")
    first = link_in(cluster.done("annual", "add", "--list", "back.csv"))
    if not CONTROL:
        edit(folder / "members.csv", "two@work.test,8 Bay Road", "deux@home.test,61 Cliff Walk")
        cluster.done("annual", "import")
    (folder / "late.csv").write_text(head + "42,Member 2,two@work.test,8 Bay Road,Savers\n")
    said = cluster.desk("annual", "add", "--list", "late.csv")
    cast = [cluster.vote("annual", link).code for link in [first] + ([link_in(said)] if "Link" in said.out else [])]
    promise(cast.count(0) == 1, "a member was added again with a name, mailbox and street that the desk had on file, and has voted twice")
