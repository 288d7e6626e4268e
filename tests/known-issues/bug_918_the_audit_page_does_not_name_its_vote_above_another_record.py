"""A scrutineer gives the audit page of one vote the saved record of another register's. The control gives it its own."""

from rig import CONTROL, promise
from rig.results import Votes, browser, shows

with Votes() as cluster, browser() as page:
    cluster.hold("other", [["Yes"]] * 3)
    cluster.new("own", open="in 0s", cutoff="in 3h")
    cluster.edit("own", "Annual vote", "Our own vote")
    cluster.approve(cluster.propose("own"))
    cluster.invite("own")
    page.goto((cluster.dir / ("other" if CONTROL else "own") / "pages/audit.html").as_uri())
    page.set_input_files("#folder", str(cluster.dir / "other/record"))
    said = shows(page, "Verify this record|not the record of")
    assert said, "the page has not read the record"
    promise("Our own vote" not in said, f"the page names its own vote above another's record: {said}")
