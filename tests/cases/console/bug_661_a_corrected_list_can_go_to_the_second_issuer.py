"""With two issuers, the officer corrects the list after the proposal and before the codes. The console then waits for the second
issuer's new part, and must offer a way to exchange it. In the control, the list is corrected before the first proposal."""

import shutil

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, members, shown

with Cluster() as cluster, open_chromium() as chromium:
    cluster.new("annual", members(10), open="in 1h", cutoff="in 2h", more='second_issuer = "The scrutineers"')
    officer, second = Console(cluster).officer, cluster.dir / "elsewhere/second"
    officer.job("annual", "propose")
    second.mkdir(parents=True)
    for name in "for-second-issuer.secret", "round.toml", "members.csv":
        shutil.copy(cluster.dir / "annual" / name, second)
    cluster.ok("issuer", "second", cwd=second, say="yes\n")
    for name in "roll.bin", "roll.json":
        officer.ok("PUT", f"votes/annual/files/{name}", (second / name).read_bytes())
    if not CONTROL:
        assert officer.job("annual", "propose")["state"] == "done"

    officer.ok("PUT", "votes/annual/files/members.csv", members(11).encode())
    error = officer.job("annual", "propose")["error"]
    assert "issuer" in error, error
    page = officer.page(chromium, "vote/annual/approval")
    print(shown(page).split("\n")[-8:])
    promise(
        page.locator("a[href*='for-second-issuer']").count() and page.locator("input[type=file]").count(),
        f"the page says {error!r}, and offers neither the file for it nor an upload",
    )
