"""Member 7 leaves. Her row is amended to member 9's name, mailbox and street, and the id is added again.

In the control `add --list` brings that row.
"""

from rig import CONTROL, promise
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    folder, head = cluster.dir / "annual", "id,name,email,address,class\n"
    first = cluster.invite("annual")["9"]
    cluster.done("annual", "revoke", "7")
    if not CONTROL:
        cluster.desk("annual", "amend", "7", "--set", "name=Member 9", "--set", "email=m9@members.test", "--set", "address=9 High Street")
    (folder / "late.csv").write_text(head + "7,Member 9,m9@members.test,9 High Street,Borrowers\n")
    said = cluster.desk("annual", "add", "--list", "late.csv")
    cast = [cluster.vote("annual", link).code for link in [first] + ([link_in(said)] if "Link" in said.out else [])]
    promise(cast.count(0) == 1, "one person, with one name, mailbox and street, has cast two ballots, and no command named her")
