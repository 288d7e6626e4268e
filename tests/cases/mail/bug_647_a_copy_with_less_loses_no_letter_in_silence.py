"""Three letters wait for the post in a folder that lacks the letters' secret and the pages. One member's row has left the list, and another
page address is only saved, as in bug 650. A reissue then has the letters written again."""

import shutil

from rig import edit, promises
from rig.cluster import Cluster
from rig.console import change, members, rows, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    links = cluster.open_round("annual", members=members(10, lambda n: f"m{n}@members.test" if n > 3 else ""))[1]
    smtp, folder = Smtp(), cluster.dir / "annual"
    set_up_mail(cluster, "annual")
    cluster.ok("mail", cwd="annual")
    (folder / "letters.secret").unlink()
    shutil.rmtree(folder / "pages")
    page = links["1"].split("#")[0]
    edit(folder / "round.toml", page, "https://elsewhere.example.net/")
    edit(folder / "members.csv", "2,Member 2,,2 High Street\n", "")
    print(said := change(cluster, "annual", "reissue", "3"))
    letters = {row["id"]: row["link"] for row in rows(folder / "letters-by-post/credentials.csv")}
    merged = (folder / "letters-by-post/credentials.csv").read_text()
    promises(
        (letters.get("1") == links["1"], "a first code's letter is gone"),
        (letters.get("2") == links["2"] and "2 High Street" in merged, "a member whose row has left the list lost their letter or its address"),
        (letters["3"].startswith(page), "the new code links to a page that was only saved"),
    )
