"""mail.md: letters-by-post/ follows a reissue and a new address, also if 0.4.0 wrote it. In the control this version did."""

from rig import CONTROL, promises
from rig.cluster import Cluster
from rig.console import Console, change, members, rows, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10, lambda number: f"m{number}@m.test" * (number > 4)))
    Smtp()
    set_up_mail(cluster, "annual")
    cluster.ok("mail", cwd="annual")
    if not CONTROL:  # 0.4.0 wrote the same letters, without this file.
        (cluster.dir / "annual/to-post.json").unlink()
    change(cluster, "annual", "reissue", "1")
    console = Console(cluster)
    assert console.settle(console.add("clerk"), "annual", kind="address", id="2", cells={"address": "2 New Road"}) == {"kind": "done"}
    one, two, *_ = rows(cluster.dir / "annual/letters-by-post/credentials.csv")
    promises(
        (cluster.vote("annual", one["link"]).code == 0, "the letter that waits for member 1 has a void code"),
        (two["address"] == "2 New Road", f"member 2's working code still goes to {two['address']}"),
    )
