"""A vote stays open into a meeting, and its chair closes it. Three members vote in the room.

The chair writes totals.toml in the chair's folder, as for a vote of a series. The control writes it in votes/1.
"""

from rig import CONTROL, promise
from rig.operator import AT_ONCE
from rig.society import Office

with Office() as cluster:
    round, links = cluster.open_round("agm", members=10, more=AT_ONCE + 'chair_closes_from = "in 20s"\nchair_notice = "2s"\nclosing_period = "4s"')
    chair = cluster.dir / "agm/chair"
    for link, answer in zip(links.values(), ["Yes"] * 4 + ["No"] * 3, strict=False):
        assert cluster.vote("agm", link, answer=answer).code == 0
    cluster.ok("chair", "close", cwd=chair)
    cluster.ok("chair", "result", cwd=chair)

    totals = f'round = "{round}"\n[[totals]]\nfrom = "meeting"\nquestion = 1\nballots = 3\nvotes = {{ No = 3 }}\n'
    (chair / ("votes/1/totals.toml" if CONTROL else "totals.toml")).write_text(totals)
    said = cluster.run("chair", "result", cwd=chair)
    print(f"[exit {said.code}]", said.err)
    promise(
        said.code != 0 or "Lost" in said.text or "totals.toml" in said.text,
        "4 are for and 6 against. The chair is told Carried, with exit code 0 and no word of the totals that were left out",
    )
    assert not CONTROL or "Lost" in said.text, said
