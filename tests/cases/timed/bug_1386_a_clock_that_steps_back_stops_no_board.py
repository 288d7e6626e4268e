"""P52: "A node does not crash or hang."

A node's time of day steps back by 30 ms while it builds a block ahead of its turn. One such step is enough. To meet that
moment, the clocks here run fast and step back every 60 ms, so that none is ever more than 15 ms wrong. No ballot is cast:
the deals of a vote with long comments make blocks that are large enough. In the control the clocks have the same
library, and do not step.
"""

import re
import subprocess
import time

from rig import CONTROL, promise, until
from rig.eleven import Eleven

CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = real(id, t);
    if (!failed && id == CLOCK_REALTIME && STEPS) {
        long long ns = t->tv_sec * 1000000000LL + t->tv_nsec;
        ns += ns % 60000000 / 2 - 15000000;
        t->tv_sec = ns / 1000000000, t->tv_nsec = ns % 1000000000;
    }
    return failed;
}
"""
VOTES, SECONDS = 12, 200


class Stepping(Eleven):
    def launch(self, name, before=()):
        library = self.dir / "clock.so"
        if not library.exists():
            build = ["cc", "-O2", "-shared", "-fPIC", f"-DSTEPS={int(not CONTROL)}", "-xc", "-", "-o", library, "-ldl"]
            subprocess.run(build, input=CLOCK, text=True, check=True)
        super().launch(name, ["env", f"LD_PRELOAD={library.resolve()}", *before])

    def crashes(self):
        return [f"{name}: {line}" for name in self.names for line in re.findall(r".*has stopped, and starts again.*", self.log(name))]


with Stepping() as cluster:
    began = time.monotonic()
    for number in range(1, VOTES + 1):
        vote = f"vote-{number}"
        cluster.new(vote, open="in 30m", more='comment_bytes = 1800\ncomments = "apart"')
        round = cluster.propose(vote)
        cluster.approve(round)
        until("the key", lambda vote=vote: cluster.status("n0", vote).get("phase") == "ready" or cluster.crashes())
        if cluster.crashes() or time.monotonic() - began > SECONDS:
            break
    print(f"{number} keys were made")
    promise(not cluster.crashes(), "a step of the clock made the board panic: " + "; ".join(cluster.crashes()))
