"""Father and son share a name and a street. The lost desk undid a mistaken revocation of the father, who has voted. The backup takes over.

It follows every advice, and then adds a stranger. In the control the son has a name of his own.
"""

from rig import CONTROL, promise
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    folder, head = cluster.dir / "annual", "id,name,email,address,class\n"
    (folder / "son.csv").write_text(head + f"51,{'Tom Young' if CONTROL else 'Member 11'},son@members.test,11 High Street,Borrowers\n")
    cluster.done("annual", "add", "--list", "son.csv", "--other-person")
    cluster.done("annual", "revoke", "11")
    cluster.copy("annual", "backup")
    cluster.cast("annual", [link_in(cluster.done("annual", "add", "11", "--constituency", "Borrowers", "--other-person"))])
    cluster.done("backup", "take-over")
    (cluster.dir / "backup/row.csv").write_text(head + "11,Member 11,m11@members.test,11 High Street,Borrowers\n")
    for command in ["import"], ["import", "--list", "row.csv"], ["revoke", "11", "--request", "again"], ["amend", "11", "--set", "email=m11@members.test"]:
        cluster.desk("backup", *command)
    (cluster.dir / "backup/late.csv").write_text(head + "52,Kim Kay,kim@members.test,1 Kay Street,Savers\n")
    promise(cluster.desk("backup", "add", "--list", "late.csv").code == 0, "every addition is refused, and nothing that the desk advises ends that")
