"""The console's mailing reaches everyone. A late member has no email address, and `parmix mail` writes their letter.
Codes must offer it. In the control, the console runs the second mailing too."""

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, change, members, rows, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", members=members(10))
    Smtp()
    set_up_mail(cluster, "annual")
    officer = Console(cluster).officer
    assert officer.job("annual", "mail")["outcome"]["sent"] == 10
    (cluster.dir / "annual/late.csv").write_text("id,name,email,address\n11,Member 11,,11 High Street\n")
    change(cluster, "annual", "add", "--list", "late.csv", "--out", "late-letters")
    print(officer.job("annual", "mail")["outcome"] if CONTROL else cluster.ok("mail", cwd="annual"))
    assert len(rows(cluster.dir / "annual/letters-by-post/credentials.csv")) == 1
    links = officer.page(chromium, "vote/annual/codes").locator("a[href*='letters-by-post']")
    promise(links.count(), "a letter waits for the post, and Codes shows no sign of it")
