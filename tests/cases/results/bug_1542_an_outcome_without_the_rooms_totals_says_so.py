"""general-meeting.md: without the room's totals "the outcome says" so. Online, 4 are for and 3 against. One more is for on paper, and 5 against in the room.

The chair has another machine, and was given the totals when they had only the paper. In the control nobody votes on paper, so the chair has no file.
"""

import shutil

from rig import CONTROL, promise
from rig.operator import AT_ONCE
from rig.society import Office

TIMES = 'chair_closes_from = "in 20s"\nchair_notice = "2s"\nclosing_period = "4s"\npaper_ballots = 3'
PAPER = "" if CONTROL else '[[totals]]\nfrom = "paper"\nquestion = 1\nballots = 1\nvotes = { Yes = 1 }\n'
ROOM = '[[totals]]\nfrom = "meeting"\nquestion = 1\nballots = 5\nvotes = { No = 5 }\n'

with Office() as cluster:
    round, links = cluster.open_round("agm", members=20, more=AT_ONCE + TIMES)
    chair = cluster.dir / "laptop/chair"
    shutil.copytree(cluster.dir / "agm/chair", chair)
    if not CONTROL:
        assert "HAND OUT" in cluster.done("agm", "paper", "20").out
        (chair / "totals.toml").write_text(f'round = "{round}"\n{PAPER}')
    for link, answer in zip(links.values(), ["Yes"] * 4 + ["No"] * 3, strict=False):
        assert cluster.vote("agm", link, answer=answer).code == 0
    cluster.ok("chair", "close", cwd=chair)
    (cluster.dir / "agm/totals.toml").write_text(f'round = "{round}"\n{PAPER}{ROOM}')
    of_officer, of_chair = cluster.ok("finish", cwd="agm"), cluster.ok("chair", "result", cwd=chair)
    print(of_officer.err, of_chair.err, sep="\n")
    assert "Lost" in of_officer.err and "Carried" in of_chair.err
    promise("No totals from the room" in of_chair.text, "the officer declares Lost and the chair Carried, and the chair is not told that the room is missing")
