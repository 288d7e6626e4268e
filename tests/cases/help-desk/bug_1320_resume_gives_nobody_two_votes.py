"""A revoked member is to be added again, which gets no certain answer. She is then added under a new id, from a list.

`resume` finishes the first addition. In the control that had its answer at once.
"""

from rig import CONTROL, promise
from rig.society import HEAD, Office, link_in, society

BACK = ["add", "5", "--constituency", "Savers"]

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    cluster.done("annual", "revoke", "5")
    answers = [cluster.done("annual", *BACK)] if CONTROL else [cluster.uncertain("annual", *BACK)]
    (cluster.dir / "annual/late.csv").write_text("id,name,email,address,class\n31,Member 5,m5@members.test,5 High Street,Savers\n")
    answers += [cluster.desk("annual", "add", "--list", "late.csv"), cluster.desk("annual", "resume")]
    cast = [cluster.vote("annual", link_in(said)).code for said in answers if "Link" in said.out]
    promise(cast.count(0) == 1, "one person, with one name, mailbox and street, has cast two ballots, and no command named her")
