"""A vote is announced, and the chair repeats the call, as after a lost answer. During that, the chair's link stalls for six seconds.

The stall begins once the command has asked for a manifest. The control has none.
"""

import asyncio
import time

from rig import CONTROL, promise
from rig.life import Life
from rig.links import Relayed


class Stalling(Life, Relayed):
    is_armed, stalled_until = False, 0

    async def intercept(self, name, request):
        if b"/v1/files/" not in request:
            await asyncio.sleep(max(0, self.stalled_until - time.monotonic()))
        elif self.is_armed:
            self.is_armed, self.stalled_until = False, time.monotonic() + 6


with Stalling() as cluster:
    cluster.open_meeting("congress", series='announce = "1m"')
    cluster.call("congress", "Motion 1")
    time.sleep(2)
    cluster.is_armed = not CONTROL
    print("again:", cluster.run("chair", "call", "Motion 1", cwd="congress/chair"))
    votes = [(it["title"], it["standing"]) for it in cluster.board(cluster.register("congress"))["rounds"]]
    promise(len(votes) == 1, f"a repeated call has made a second vote: {votes}")
