"""On a roll of over 2,000, the organiser corrects the vote, and puts up new pages."""

from rig import promise
from rig.member import Hall

with Hall() as hall:
    first, links = hall.single(2500, title="Wrong wording")
    hall.abort(first)
    assert hall.run("finish", cwd="vote").code == 5
    for folder in "record", "result":
        (hall.dir / "vote" / folder).rename(hall.dir / folder)
    hall.plan(title="Right wording")
    promise(hall.invite("vote") == links, "a correction has changed the codes")
    phone = hall.phone(links["1"]).sees("Review my ballot")
    promise("Right wording" in phone.text(), f"the new page shows the ballot of the round that was aborted: {phone.text()}")
    phone.cast("Yes")

    page = (hall.dir / "vote/pages/ballot.html").read_bytes()
    hall.invite("vote")
    promise((hall.dir / "vote/pages/ballot.html").read_bytes() == page, "a second run makes another page")
    hall.ok("pages", "--like", "pages/pages.json", "--out", "again", cwd="vote")
