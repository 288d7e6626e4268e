"""A wrong question opens before the bodies have approved its correction. They abort it, and approve the correction, in which
the members vote. The organiser had started `finish` in between, which waits for the result.

The control starts `finish` only at the end.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    wrong, links = cluster.open_round("vote", members=3, open="in 20m")
    register = cluster.register("vote")
    cluster.edit("vote", "the agreement", "the new agreement")
    cluster.edit("vote", '"in 20m"', '"in 40m"\napprove_by = "in 35m"')
    right = cluster.propose("vote")
    if not CONTROL:
        waiting = ThreadPoolExecutor().submit(cluster.attempt, 120, "finish", cwd="vote")
    cluster.skip(1300)
    cluster.await_standing(register, wrong, "open")
    time.sleep(8)
    for name in cluster.server_names[:3]:
        cluster.ok("abort", name, "--round", wrong, "--reason", "wrong question")
    cluster.await_standing(register, wrong, "aborted")
    cluster.approve(right)
    cluster.await_standing(register, right, "approved")
    cluster.skip(2500)
    cluster.await_standing(register, right, "open")
    for link in links.values():
        assert cluster.vote_in(right, link, "Yes").code == 0
    cluster.skip(3700)
    cluster.await_standing(register, right, "retired")
    print("wrong", wrong[:12], "right", right[:12])
    if not CONTROL:
        print("the waiting finish:", str(waiting.result())[:1500])
    end = cluster.attempt(40, "finish", cwd="vote")
    print("finish:", str(end)[:300])
    if end.code != 0:
        print("status:", str(cluster.attempt(20, "status", cwd="vote"))[:300])
        # As `finish` advises.
        for name in "record", "result":
            shutil.move(cluster.dir / "vote" / name, cluster.dir / name)
        print("propose:", str(cluster.attempt(40, "propose", cwd="vote", say="yes\n"))[-400:])
        end = cluster.attempt(40, "finish", cwd="vote")
        print("finish once more:", str(end)[:300])
    promise(end.code == 0 and right in end.out, "the vote was held and carried, and `finish` says that it was aborted")
