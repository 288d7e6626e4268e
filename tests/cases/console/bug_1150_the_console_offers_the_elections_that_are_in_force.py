"""A candidate stands for chair and for treasurer. A correction renames the second election, and waits for the bodies. The officer
wants to withdraw the candidate from the treasurer's. The control proposes no correction."""

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, press

ELECTIONS = "".join(f'[[question]]\ntitle = "{title}"\noptions = ["Ann", "Bo"]\nseats = 1\n' for title in ("Chair", "Treasurer"))

with Cluster() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", open="in 30m", more='approve_by = "in 0s"', tail=ELECTIONS)
    if not CONTROL:
        cluster.edit("annual", "Treasurer", "Bursar")
        cluster.propose("annual")
    page = Console(cluster).officer.page(chromium, "vote/annual/turnout")
    page.get_by_label("The election").select_option(label="Chair")
    offered = page.get_by_label("The election").inner_text().splitlines()
    promise("Treasurer" in offered, f"the round in force elects a treasurer, and the console offers {offered}")
    page.get_by_label("Their name, as on the ballot").fill("Ann")
    page.get_by_label("The election").select_option(label="Treasurer")
    press(page, "Withdraw them")
    page.get_by_text('Ann withdraws from question 3, "Treasurer"').first.wait_for()
