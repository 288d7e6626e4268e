"""`parmix mail` is run four times on a full disk whose file system has no `fallocate`, and once more with room.

In the control there is always room.
"""

import sys
from collections import Counter

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members, set_up_mail
from rig.disk import Disk
from rig.smtp import Smtp

# A filter of system calls answers `fallocate` with EOPNOTSUPP.
NO_FALLOCATE = """
import ctypes, os, struct, sys
number = {"x86_64": 285, "aarch64": 47}[os.uname().machine]
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50000 | 95), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == 0 and prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""

with Cluster() as cluster:
    cluster.open_round("vote", members=members(5))
    set_up_mail(cluster, "vote", connections=1)
    smtp, disk, before = Smtp(), Disk(cluster.dir / "vote"), [sys.executable, "-c", NO_FALLOCATE]
    # A desk's first command writes to the store, which would stop a mailing before any mail.
    cluster.ok("issuer", "import", cwd="vote")
    CONTROL or disk.fill()
    for _ in range(4):
        print(cluster.run("mail", cwd="vote", before=before))
    disk.free()
    cluster.ok("mail", cwd="vote", before=before)
    print(got := Counter(mail.to for mail in smtp.mails))
    promise(len(got) == 5 and max(got.values()) == 1, f"the members did not get one mail each: {got}")
