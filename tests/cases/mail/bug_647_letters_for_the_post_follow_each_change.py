"""Letters wait in the mailing's folder and in the day's. Then one member's code is replaced, one is revoked, and one has a new
address. The officer may have printed the first file by then, so no letter may move to another."""

import re
import shutil

from rig import promise, promises
from rig.cluster import Cluster
from rig.console import Console, change, members, rows, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    links = cluster.open_round("annual", members=members(1002, lambda n: "m1@members.test" if n == 1 else ""))[1]
    Smtp()
    set_up_mail(cluster, "annual")
    cluster.ok("mail", cwd="annual")
    cluster.ok("mail", "--again", "2", "3", "4", cwd="annual")
    mailing, today = sorted(cluster.dir.glob("annual/letters-by-post*"))

    replaced = re.search(r"http\S+#\S+", change(cluster, "annual", "reissue", "2").out)[0]
    change(cluster, "annual", "revoke", "3")
    console = Console(cluster)
    assert console.settle(console.add("clerk"), "annual", kind="address", id="4", cells={"address": "1 New Road"}) == {"kind": "done"}
    for folder in mailing, today:
        letters = {row["id"]: (row["link"], row["address"]) for row in rows(folder / "credentials.csv")}
        promises(
            (letters["2"] == (replaced, "2 High Street"), f"{folder.name} has a void code"),
            ("3" not in letters, f"{folder.name} invites a member who is revoked"),
            (letters["4"] == (links["4"], "1 New Road"), f"{folder.name} has an old address"),
            ("1 New Road" in (folder / "letters-00001.html").read_text(), f"{folder.name} prints an old address"),
        )
    promise(any("1002 High Street" in file.read_text() for file in mailing.glob("letters-00002.html")), "a letter has moved to another file")

    shutil.rmtree(today)
    change(cluster, "annual", "reissue", "2")
    promise(not today.exists(), "a folder that was posted and removed is back")
