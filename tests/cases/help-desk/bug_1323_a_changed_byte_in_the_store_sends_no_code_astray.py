"""One bit of `desk.sqlite` flips, in a member's mailbox. In the control none does."""

import subprocess

from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(20), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    store = cluster.dir / "annual/desk.sqlite"
    data = bytearray(store.read_bytes())
    if not CONTROL:
        data[data.index(b"m12@") + 2] ^= 1
    store.write_bytes(data)
    print(subprocess.run(["sqlite3", store, "PRAGMA integrity_check"], capture_output=True, text=True).stdout)
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    said = cluster.show("mail", cwd="annual")
    got = smtp.to("m13@members.test")
    promise(
        len(got) < 2,
        f"`mail` ended with {said.code}, and member 13 got two codes, which count: {len(got) > 1 and [cluster.counts('annual', mail.link) for mail in got]}",
    )
