"""A receipt stays open while its vote is aborted and held again. The member presses "Look for the result". The control opens the link again."""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    first, links = hall.single()
    phone = hall.phone(links["1"]).cast("Yes")
    hall.abort(first)
    assert hall.run("finish", cwd="vote").code == 5
    for name in "record", "result":
        (hall.dir / "vote" / name).rename(hall.dir / f"aborted-{name}")
    hall.plan(title="Annual vote, second time", close="in 5m")
    hall.phone(links["2"]).sees("second time")
    if CONTROL:
        phone.open(links["1"])
    elif "Look for the result" in phone.text():
        phone.press("Look for the result")
    has_rerun = phone.shows("second time", 60)
    print(phone.text())
    promise(has_rerun, "the page knows of the abort, keeps its green bar, and does not show the open rerun")
