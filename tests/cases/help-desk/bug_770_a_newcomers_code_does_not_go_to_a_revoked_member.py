"""A newcomer who gets a revoked member's id does not inherit their mailbox. In the control the id is new."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, change, set_up_mail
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
    console = Console(cluster)
    clerk = console.add("clerk")
    assert console.settle(clerk, "annual", kind="revoke", id="105") == {"kind": "done"}
    id = "505" if CONTROL else "105"
    cells = dict(id=id, name="Zed Newcomer", email="", address="9 Other Road", region="North")
    print(console.settle(clerk, "annual", kind="add", id=id, cells=cells))
    print(clerk.ask("POST", "votes/annual/desk/resend", {"id": id}))
    promise(all(cluster.vote("annual", it.link).code for it in smtp.to("m105@m.test")), "the revoked member is mailed Zed's code, and votes")
