"""The console's turnout by region is that of the closed vote. The control changes nothing after the cutoff."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, change

HEAD = "id,name,email,address,region\n"
MEMBERS = HEAD + "".join(f"{n},Member {n},m{n}@m.test,{n} High Street,{['Isles', 'North'][n % 2]}\n" for n in range(101, 141))
MORE = 'constituency_column = "region"\nlate_members = 20'

with Cluster() as cluster:
    _, links = cluster.open_round("annual", members=MEMBERS, more=MORE)
    folder = cluster.dir / "annual"
    change(cluster, "annual", "reissue", "140")  # waits for the desk to open
    cluster.cast("annual", [links[str(n)] for n in range(102, 139, 2)])
    cluster.close("annual")
    officer = Console(cluster).officer
    before = officer.ok("GET", "votes/annual/turnout")
    if not CONTROL:  # The roll is brought up to date for the next vote.
        change(cluster, "annual", "revoke", "102", "104")
        change(cluster, "annual", "move", "106", "108", "--to", "North")
    after = officer.ok("GET", "votes/annual/turnout")
    promise(before == after, f"the closed vote had {before['constituencies']}, and now has {after['constituencies']}")
