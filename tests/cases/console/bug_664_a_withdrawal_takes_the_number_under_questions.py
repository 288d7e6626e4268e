"""A candidate stands for chair and for treasurer, and withdraws from the first. The officer chooses that
election by its name. A region's own question stands above both, and in the control below them."""

from rig import CONTROL, promise, until
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, press

LOCAL = '[[question]]\ntitle = "Move the office?"\noptions = ["Yes", "No"]\nonly_in = ["North"]\n'
ELECTIONS = "".join(
    f'[[question]]\ntitle = "{title}"\noptions = ["Candidate A", "Candidate B", "Candidate C"]\nseats = 1\n'
    for title in ("Chair", "Treasurer")
)

with Cluster() as cluster, open_chromium() as chromium:
    roll = "id,name,region\n" + "".join(f"{n},Member {n},{'North' if n % 2 else 'Isles'}\n" for n in range(1, 21))
    tail = ELECTIONS + LOCAL if CONTROL else LOCAL + ELECTIONS
    cluster.open_round("annual", members=roll, more='constituency_column = "region"', tail=tail)
    officer = Console(cluster).officer
    page = officer.page(chromium, "vote/annual/turnout")
    page.get_by_label("Their name, as on the ballot").fill("Candidate A")
    page.get_by_label("The election").select_option(label="Chair")
    press(page, "Withdraw them")
    def job():
        return officer.ask("GET", "votes/annual/jobs/withdraw")[1]
    said = until("the question", lambda: job().get("error") or " ".join(job().get("remarks", [])))
    promise("Chair" in said, f"the officer chose the chair's election, and the console asks: {said}")
