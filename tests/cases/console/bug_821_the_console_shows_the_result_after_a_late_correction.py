"""P207, P216: "Verify the result" in the console, after a correction that came too late. The control proposes none."""

from rig import CONTROL, promise, until, within
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, members, press

with Cluster() as cluster, open_chromium() as chromium:
    round, links = cluster.open_round("annual", members=members(10), open="in 30s")
    path = cluster.path("annual")
    if not CONTROL:
        cluster.edit("annual", "accept the", "accept this")
        cluster.propose("annual")
    for id in "123":
        cluster.ok("submit", links[id], "--url", cluster.urls["n0"], "--round", round, "--answer", "Yes", "--receipt", f"{id}.bin")
    page = Console(cluster).officer.page(chromium, "vote/annual/result")
    press(page, "Verify the result")
    cluster.skip(3700)
    until("the result", lambda: cluster.get("n0", path + "/v1/result"))
    until("the report", (cluster.dir / "annual/result/report.html").exists)
    is_shown = within(15, lambda: "Verified." in page.inner_text("body"))
    print(page.inner_text("main")[-300:].replace("\n", " | "))
    promise(is_shown, "the report is written, and the screen never shows the result")
