"""Two officers have Members open. One uploads and checks a list, and then the other uploads theirs.
In the control, the second reloads the page first."""

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, members, press, rows, shown

with Cluster() as cluster, open_chromium() as chromium:
    (cluster.dir / "right.csv").write_text(members(50))
    (cluster.dir / "old.csv").write_text(members(30))
    console = Console(cluster)
    vote = console.officer.ok("POST", "votes", {"title": "Annual", "is_meeting": False})
    first, second = (it.page(chromium, f"vote/{vote}/members") for it in (console.officer, console.add("deputy", "officer")))
    first.locator("input[type=file]").set_input_files(cluster.dir / "right.csv")
    first.get_by_label("How many members?").fill("50")
    press(first, "Check the list")
    first.get_by_text("50 members").wait_for()
    if CONTROL:
        second.reload()
    second.locator("input[type=file]").set_input_files(cluster.dir / "old.csv")
    second.wait_for_timeout(3000)
    is_refused, count = "Nothing was saved" in shown(second), len(rows(cluster.dir / vote / "members.csv"))
    print("Refused:", is_refused, "Members in the folder:", count)
    promise(not is_refused or count == 50, f"the page says that nothing was saved, and the list of 50 now has {count} members")
