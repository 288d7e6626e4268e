"""A node with a slow disk keeps up with the board, and names no sound node as the cause of any wait.

From the opening on, each sync of server 0 takes 200 ms more. The other ten nodes are well, and publish the result. The control
adds nothing to a sync. All nodes' folders are in memory, so that the host's own disk plays no part. It needs a C compiler, and
to mount a tmpfs.
"""

import os
import subprocess
import time

from rig import CONTROL, promise, until
from rig.strangers import wait_until
from rig.stress import Federation

SLOW_SYNCS = """
#include <sys/syscall.h>
#include <unistd.h>
static void delay(void) { if (access(TRIGGER, F_OK) == 0) usleep(200000); }
int fsync(int fd) { delay(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { delay(); return syscall(SYS_fdatasync, fd); }
"""

subprocess.run(["mount", "-t", "tmpfs", "tmpfs", os.environ["TMPDIR"]], check=True)
federation = Federation("-n 2000 --window-s 20 --closing-s 5 --steady --tidy --seed 7", opens_in=12)
library, trigger = federation.dir / "slow.so", federation.dir / "slow"
subprocess.run(["cc", "-shared", "-fPIC", f'-DTRIGGER="{trigger}"', "-xc", "-", "-o", library], input=SLOW_SYNCS, text=True, check=True)

federation.start(0, before=["env", f"LD_PRELOAD={library}"])
federation.start_the_rest()
federation.play("--no-receipts")
wait_until(federation.open)
if not CONTROL:
    trigger.touch()
until("the result", lambda: federation.serves_result(10))
published = time.time()
assert federation.clients.wait() == 0, "the round itself broke a promise"

named = set()
while not federation.serves_result(0) and time.time() < published + 45:
    status = federation.status(0)
    named |= {it["message"] for it in (status.get("waiting"), status.get("stalled")) if it and it["nodes"]}
    time.sleep(0.5)
heights = [federation.status(number)["height"] for number in (0, 10)]
assert not named, f"the round is published and all other nodes are well, but server 0 says that it is {max(named, key=len)}"
promise(federation.serves_result(0), f"45 s after the result of a vote of 20 s, server 0 has {heights[0]} of its {heights[1]} sections")
