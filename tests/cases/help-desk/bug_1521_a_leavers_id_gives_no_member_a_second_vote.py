"""Member 7 leaves. A late list gives that id to a row with member 9's name, mailbox and street.

In the control the row has a fresh id.
"""

from rig import CONTROL, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp, folder = Smtp(), cluster.dir / "annual"
    first = cluster.invite("annual")["9"]
    cluster.done("annual", "revoke", "7")
    (folder / "late.csv").write_text(f"id,name,email,address,class\n{31 if CONTROL else 7},Member 9,m9@members.test,9 High Street,Borrowers\n")
    said = cluster.desk("annual", "add", "--list", "late.csv")
    cast = [cluster.vote("annual", link).code for link in [first] + ([link_in(said)] if "Link" in said.out else [])]
    promise(cast.count(0) == 1, "one person, with one name, mailbox and street, has cast two ballots, and no command named her")
