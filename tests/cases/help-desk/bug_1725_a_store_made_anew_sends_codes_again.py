"""The desk imports a large export and then a small one. desk.sqlite is lost, and made anew from the newest list. In the control there is no second import."""

import re

from rig import CONTROL, edit, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(30), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    set_up_mail(cluster, "annual")
    smtp, home = Smtp(), cluster.dir / "annual"
    export = re.sub(r",m([12]\d)@", r",moved\1@", (home / "members.csv").read_text())
    (home / "members.csv").write_text(export)
    cluster.desk("annual", "import")
    if not CONTROL:
        edit(home / "members.csv", ",5 High Street", ",5 New Road")
        cluster.desk("annual", "import")
    for file in home.glob("desk.sqlite*"):
        file.unlink()
    cluster.show("issuer", "take-over", cwd="annual")
    cluster.show("issuer", "import", cwd="annual")
    cluster.show("issuer", "import", cwd="annual")
    said = cluster.show("mail", cwd="annual")
    promise(smtp.to("moved12@members.test"), "no code goes out, though the members' list has every change and was imported")
