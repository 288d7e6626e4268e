"""The desk imports new addresses, and is lost. Its backup takes over, and is asked for a reissue. In the control the import was small."""

import re

from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(30), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    set_up_mail(cluster, "annual")
    smtp, home = Smtp(), cluster.dir / "annual"
    cluster.copy("annual", "backup")
    moved = r",(12) High Street" if CONTROL else r",([12]\d) High Street"
    (home / "members.csv").write_text(re.sub(moved, r",\1 New Road", (home / "members.csv").read_text()))
    cluster.desk("annual", "import")
    cluster.desk("backup", "take-over")
    cluster.show("issuer", "reissue", "13", "--out", "again", cwd="backup")
    said = cluster.show("issuer", "reissue", "12", cwd="backup")
    promise(said.code != 0 or "Warning" in said.text, "a code is handed over for the address on file, with no warning, though 'no code is sent to anybody'")
