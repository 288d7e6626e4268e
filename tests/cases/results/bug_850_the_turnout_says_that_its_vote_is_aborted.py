"""The bodies abort a vote, and an officer opens its turnout in the console."""

from rig import promise
from rig.chromium import open_chromium
from rig.console import Console, shown
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster, open_chromium() as chromium:
    round, links = cluster.open_round("annual", more=AT_ONCE)
    cluster.cast("annual", [links["1"]])
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", round, "--reason", "An outage.")
    cluster.await_retirement(round)
    page = Console(cluster).officer.page(chromium, "vote/annual/turnout")
    page.get_by_text("Go to the result").wait_for()
    promise("was aborted" in shown(page) and "has closed" not in shown(page), f"an aborted vote looks held: {shown(page)}")
