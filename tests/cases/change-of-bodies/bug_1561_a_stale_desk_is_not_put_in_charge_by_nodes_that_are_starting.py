"""P47, bug 1385 with another fault. The desk changes a mailbox. The old servers restart, and their disks are slow: a sync takes 1 s. No data
is lost. While their register is starting, a copy of the desk from before the change proposes new bodies.

The control has the same slow start, and proposes once the register runs.
"""

import json
import subprocess

from rig import CONTROL, promise, until
from rig.console import members, set_up_mail
from rig.smtp import Smtp
from rig.stories import Suspect, warnings

DISK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
static void slow(void) { if (!access("slow", F_OK)) sleep(1); }
int fsync(int fd) { slow(); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd); }
int fdatasync(int fd) { slow(); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
"""

with Suspect() as cluster:
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", cluster.dir / "disk.so", "-ldl"], input=DISK, text=True, check=True)
    first, links = cluster.hold("annual", members=members(10))
    cluster.await_retirement(first)
    status = "/registers/" + json.loads((cluster.dir / "annual/manifest.json").read_text())["register"][:16] + "/v1/status"
    cluster.copy("annual", "backup")
    cluster.desk("annual", "amend", "7", "--set", "email=new7@members.test")
    names, old = cluster.new_bodies("federation-2", 5), cluster.names[:4]
    cluster.later("autumn", "backup", "federation-2", open="in 70m", cutoff="in 5h")

    for name in old:
        cluster.stop(name)
    (cluster.dir / "slow").touch()
    for name in old:
        cluster.launch(name, ["env", f"LD_PRELOAD={cluster.dir / 'disk.so'}"])
    for name in old:
        until("the node to answer", lambda name=name: cluster.get(name, status if CONTROL else "/healthz"), every_s=0.02)
    print(cluster.ask("n0", status)[1][:200])
    said = cluster.show("propose", cwd="autumn")
    print("warnings:", warnings(said))
    (cluster.dir / "slow").unlink()
    if said.code != 0:
        assert "another copy of this desk" in said.err
        raise SystemExit(0)

    cluster.await_readiness(old)
    cluster.approve(cluster.round_of("autumn"), names)
    for name in old:
        assert cluster.hand_over(name, "backup").code == 0
    until("the successor to start", lambda: all(cluster.has_started("autumn", name) for name in names), 90)
    cluster.skip(4400)
    cluster.await_vote("autumn", names)
    smtp = Smtp()
    set_up_mail(cluster, "backup")
    cluster.show("mail", "--reminder", "1", cwd="backup")
    astray = smtp.to("m7@members.test")
    promise(not astray, f"the code went to the replaced mailbox, and counts: {astray and cluster.counts('autumn', astray[0].link)}")
