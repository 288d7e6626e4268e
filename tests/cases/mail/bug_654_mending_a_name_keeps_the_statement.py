"""The officer mends a slip in a candidate's name under Questions. In the control, the slip is in the question's title."""

import tomllib

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, press

ELECTION = """[[question]]
title = "Who shuld chair?"
options = [{ title = "Candidat A", description = "A statement." }, { title = "Candidate B", description = "Another." }]
seats = 1
"""

with Cluster() as cluster, open_chromium() as chromium:
    cluster.new("annual", tail=ELECTION)
    page = Console(cluster).officer.page(chromium, "vote/annual/questions")
    if CONTROL:
        page.get_by_label("The question", exact=True).last.fill("Who should chair?")
    else:
        page.get_by_label("Options, one on each line").last.fill("Candidate A\nCandidate B")
    press(page, "Save and continue")
    page.wait_for_timeout(3000)
    saved = tomllib.loads((cluster.dir / "annual/round.toml").read_text())["question"][1]
    print(saved)
    promise("A statement." in str(saved["options"][0]), "the candidate's statement was deleted without a word")
