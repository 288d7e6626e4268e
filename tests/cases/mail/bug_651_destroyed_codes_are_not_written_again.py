"""The officer destroys the letters while a mailing runs. In the control, the mailing has ended by then."""

import threading

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, members, rows, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10, lambda n: f"m{n}@members.test" if n <= 5 else ""))
    go_on = threading.Event()
    smtp = Smtp(on_taken=lambda mail: CONTROL or go_on.wait(15))
    set_up_mail(cluster, "annual")
    officer = Console(cluster).officer
    officer.begin("annual", "mail")
    officer.follow("annual", "mail", lambda: smtp.mails and not CONTROL)
    if officer.ask("POST", "votes/annual/jobs/forget", {})[0] == 200:
        print(officer.follow("annual", "forget")["outcome"])
    go_on.set()
    print(officer.follow("annual", "mail")["outcome"])
    is_forgotten = not (cluster.dir / "annual/letters.secret").exists()
    left = [row["link"] for path in cluster.dir.glob("annual/*/credentials.csv") for row in rows(path)]
    promise(
        not (is_forgotten and left and cluster.vote("annual", left[0]).code == 0),
        f"the letters were called destroyed, and {len(left)} first codes are on the disk again. One has cast a ballot",
    )
