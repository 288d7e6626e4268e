"""An address is mended in the list and imported, after a clerk has first searched.
In the control it is mended before."""

from rig import CONTROL, edit, promise
from rig.cluster import Cluster
from rig.console import Console, import_list, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    clerk = Console(cluster).add("clerk")
    def on_file():
        return clerk.ok("POST", "votes/annual/desk/search", {"words": "3"})[0]["cells"][2]
    if not CONTROL:
        on_file()
    edit(cluster.dir / "annual/members.csv", "m3@members.test", "mended@members.test")
    import_list(cluster, "annual")
    seen = on_file()
    assert clerk.ok("POST", "votes/annual/desk/resend", {"id": "3"}) == {"kind": "done"}
    promise(seen == smtp.mails[0].to == "mended@members.test", f"the clerk sees {seen} on file, and the code goes to {smtp.mails[0].to}")
