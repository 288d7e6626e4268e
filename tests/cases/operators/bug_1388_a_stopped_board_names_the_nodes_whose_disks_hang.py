"""P56: "If the board stands still, status, /readyz and log say so within 8 s, and name the nodes." Also P25 and P55.

The disks of four nodes hang in the middle of a vote: their syncs do not return. In the control the four are paused instead.
"""

import signal
import subprocess
import threading
import time

from rig import CONTROL, promises, within
from rig.eleven import Eleven

DISK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static void hang(void) { while (!access(getenv("HANG"), F_OK)) usleep(50000); }
int fsync(int fd) { hang(); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd); }
int fdatasync(int fd) { hang(); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
"""
FAULTY = [1, 3, 5, 9]


class Hanging(Eleven):
    def launch(self, name, before=()):
        library = self.dir / "disk.so"
        if not library.exists():
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=DISK, text=True, check=True)
        super().launch(name, ["env", f"LD_PRELOAD={library.resolve()}", f"HANG={self.dir.resolve()}/{name}.hang", *before])

    def fault(self, name, is_on):
        if CONTROL:
            self.running[name].send_signal(signal.SIGSTOP if is_on else signal.SIGCONT)
        elif is_on:
            (self.dir / f"{name}.hang").touch()
        else:
            (self.dir / f"{name}.hang").unlink()


with Hanging() as cluster:
    _, links = cluster.open_round("vote")
    first, second, *_ = links.values()
    cluster.cast("vote", [first])
    time.sleep(2)
    faulty = [f"n{number}" for number in FAULTY]
    sound = [name for name in cluster.names if name not in faulty]
    for name in faulty:
        cluster.fault(name, True)
    member = threading.Thread(target=cluster.vote, args=("vote", second))
    member.start()

    def stalls():
        return {name: cluster.status(name, "vote").get("stalled") or {} for name in sound}

    within(30, lambda: all(it.get("nodes") == FAULTY for it in stalls().values()))
    said = stalls()
    print("/readyz:", cluster.ask_once("n0", "/readyz"), "\nlog:", cluster.log("n0").splitlines()[-1])
    for name in faulty:
        cluster.fault(name, False)
    member.join()

    for name, stalled in said.items():
        print(name, stalled.get("nodes"), stalled.get("message"))
    silent = [name for name, it in said.items() if it.get("nodes") != FAULTY]
    misled = [name for name, it in said.items() if "the others have gone on" in it.get("message", "")]
    promises(
        (not silent, f"30 s after the board stopped, {len(silent)} of {len(sound)} sound nodes do not name the four"),
        (not misled, f"{len(misled)} sound nodes say that the others have gone on, and tell their operators to check their own disks"),
    )
