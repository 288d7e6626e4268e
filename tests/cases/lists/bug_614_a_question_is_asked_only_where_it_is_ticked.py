"""The officer uploads each region's candidates, and ticks "Ask it only in North". The form must heed that, refuse it, or not
offer it. In the control, the options are typed."""

import json

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, press

ELECTION = '[[question]]\ntitle = "Delegate"\noptions = ["Candidate A", "Candidate B"]\nseats = 1\nonly_in = ["North"]\n'

with Cluster() as cluster, open_chromium() as chromium:
    roll = "id,name,region\n" + "".join(f"{n},Member {n},{'North' if n % 2 else 'Isles'}\n" for n in range(1, 21))
    cluster.new("annual", members=roll, more='constituency_column = "region"', tail=ELECTION)
    file = cluster.dir / "candidates.csv"
    file.write_text("region,name\nNorth,Candidate A\nNorth,Candidate B\nIsles,Candidate C\nIsles,Candidate D\n")
    officer = Console(cluster).officer
    officer.job("annual", "check")
    page = officer.page(chromium, "vote/annual/questions")
    card = page.locator("fieldset").last
    if not CONTROL:
        card.get_by_label("Each region has its own candidates").check()
        card.get_by_label("The file of candidates").set_input_files(file)
        card.get_by_text("The candidates are uploaded").wait_for()
        card.get_by_label("How many candidates?").fill("4")
    card.get_by_text("More", exact=True).click()
    box = card.get_by_label("Ask it only in North")
    is_ticked = box.is_visible() and box.is_enabled() and box.is_checked()
    press(page, "Save and continue")
    page.wait_for_timeout(3000)
    isles = next(it for it in officer.ok("GET", "votes/annual/ballot")["constituencies"] if it["name"] == "Isles")
    promise(not is_ticked or "Delegate" not in json.dumps(isles), "it was saved with only North ticked, and the Isles are asked")
