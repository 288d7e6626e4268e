"""A candidate stands for chair and for treasurer. A correction swaps the two elections, and waits for the bodies. The officer
then withdraws the candidate from the chair's. The control proposes no correction."""

from rig import CONTROL, promise, until
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, press


def elections(*titles: str) -> str:
    return "".join(f'[[question]]\ntitle = "{title}"\noptions = ["Candidate A", "Candidate B"]\nseats = 1\n' for title in titles)


with Cluster() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", open="in 30m", more='approve_by = "in 0s"', tail=elections("Chair", "Treasurer"))
    if not CONTROL:
        cluster.edit("annual", elections("Chair", "Treasurer"), elections("Treasurer", "Chair"))
        cluster.propose("annual")
    officer = Console(cluster).officer
    page = officer.page(chromium, "vote/annual/turnout")
    page.get_by_label("Their name, as on the ballot").fill("Candidate A")
    page.get_by_label("The election").select_option(label="Chair")
    press(page, "Withdraw them")

    def words() -> str:
        job = officer.ask("GET", "votes/annual/jobs/withdraw")[1]
        return job.get("error") or " ".join(remark for remark in job.get("remarks", []) if "withdraws" in remark)

    said = until("the question", words)
    promise('"Chair"' in said, f"the officer chose the chair's election, and the console asks: {said}")
