"""A candidate stands for chair and for treasurer. A correction renames the second election, and waits for the bodies. The officer
wants to withdraw the candidate from the treasurer's. The control proposes no correction."""

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console

ELECTIONS = "".join(f'[[question]]\ntitle = "{title}"\noptions = ["Ann", "Bo"]\nseats = 1\n' for title in ("Chair", "Treasurer"))

with Cluster() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", open="in 30m", more='approve_by = "in 0s"', tail=ELECTIONS)
    if not CONTROL:
        cluster.edit("annual", "Treasurer", "Bursar")
        cluster.propose("annual")
    page = Console(cluster).officer.page(chromium, "vote/annual/turnout")
    offered = page.get_by_label("The election").inner_text().splitlines()
    promise("Treasurer" in offered, f"the round in force elects a treasurer, and the console offers {offered}")
