"""A vote stays open into a meeting: 4 are for and 3 against online, and 3 more against in the room.

The totals are written first in the organiser's folder, and then in the chair's. `finish` and `chair result` must agree each time.
"""

from rig import promises
from rig.office import words_of
from rig.operator import AT_ONCE
from rig.society import Office

ALONE = "online ballots alone. No totals from the room"

with Office() as cluster:
    round, links = cluster.open_round("agm", members=10, more=AT_ONCE + 'chair_closes_from = "in 20s"\nchair_notice = "2s"\nclosing_period = "4s"')
    organiser, chair = cluster.dir / "agm", cluster.dir / "agm/chair"
    for link, answer in zip(links.values(), ["Yes"] * 4 + ["No"] * 3, strict=False):
        assert cluster.vote("agm", link, answer=answer).code == 0
    cluster.ok("chair", "close", cwd=chair)

    def declared():
        """What both commands say, and both reports."""
        said = [cluster.ok("chair", "result", cwd=chair).err, cluster.ok("finish", cwd=organiser).err]
        return said + [words_of(folder / "result/report.html") for folder in (chair / "votes/1", organiser)]

    def is_lost(text):
        return "Lost" in text and "counted by hand" in text and ALONE not in text

    totals = f'round = "{round}"\n[[totals]]\nfrom = "meeting"\nquestion = 1\nballots = 3\nvotes = {{ No = 3 }}\n'
    without = declared()
    (organiser / "totals.toml").write_text(totals)
    from_organiser = declared()
    (organiser / "totals.toml").rename(chair / "totals.toml")
    before_the_chair_has_read_them = cluster.ok("finish", cwd=organiser).err
    from_chair = declared()
    (organiser / "totals.toml").write_text(totals.replace("No = 3", "Yes = 3"))
    rivals = [cluster.run("chair", "result", cwd=chair), cluster.run("finish", cwd=organiser)]
    promises(
        (all("Carried" in text and ALONE in text for text in without), f"an outcome does not say that it lacks the room's totals: {without}"),
        (all(map(is_lost, from_organiser)), f"the organiser's totals are left out: {from_organiser}"),
        (all(map(is_lost, [before_the_chair_has_read_them, *from_chair])), f"the chair's totals are left out: {from_chair}"),
        (all(said.code != 0 and "announce nothing" in said.err for said in rivals), f"two files differ, and one is declared: {rivals}"),
    )
