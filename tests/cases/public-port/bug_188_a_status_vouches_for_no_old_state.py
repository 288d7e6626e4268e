"""A node that has missed a ballot is asked for its status. Its disk holds up the answer until the node has caught up."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from rig import promise, until
from rig.cluster import OPENER, Cluster

# The status of a server without a secret looks for the file `retired`. The first thread of the public
# port to do so renames `hold` to `held`, and waits until that is gone.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int dir, const char *path, int flags, unsigned mask, void *out) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    if (path && strstr(path, "/retired") && !strncmp(thread, "port ", 5) && !rename("hold", "held"))
        while (!access("held", F_OK)) usleep(10000);
    return syscall(SYS_statx, dir, path, flags, mask, out);
}
"""

with Cluster() as cluster:
    library, held = cluster.dir / "slow_disk.so", cluster.dir / "held"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=SLOW_DISK, text=True, check=True)
    round, links = cluster.open_round("vote")
    is_open = lambda status: status.get("caught_up") and status["phase"] == "intake"
    until("every node to take ballots", lambda: all(is_open(cluster.status(name, "vote")) for name in cluster.names))
    cluster.stop("n0")
    cluster.cast("vote", [links["1"]])
    for name in list(cluster.running):
        cluster.stop(name)

    # Alone, the node cannot catch up.
    cluster.secret("n0", round).unlink()
    cluster.start("n0", before=["env", f"LD_PRELOAD={library}"])
    alone = until("the round to run", lambda: cluster.status("n0", "vote"))
    assert not alone["caught_up"] and alone["inputs"] == 0, alone
    (cluster.dir / "hold").touch()
    url = cluster.urls["n0"] + cluster.path("vote") + "/v1/status"
    answer = ThreadPoolExecutor().submit(lambda: json.load(OPENER.open(url, timeout=600)))
    until("the status to wait for the disk", held.exists)

    # The board needs four nodes, so a receipt shows that n0 votes again.
    for name in "n1", "n2", "n3":
        cluster.start(name)
    until("the others to take ballots", lambda: all(is_open(cluster.status(name, "vote")) for name in ("n1", "n2", "n3")))
    cluster.cast("vote", [links["2"]])
    held.unlink()

    status = answer.result()
    print({key: status[key] for key in ("caught_up", "height", "inputs")})
    promise(status["inputs"] > 0 or not status["caught_up"], "the status says that the node has caught up, and lacks a ballot from before its start")
    until("a later status to show both ballots", lambda: (now := cluster.status("n0", "vote")) and now["caught_up"] and now["inputs"] == 2)
