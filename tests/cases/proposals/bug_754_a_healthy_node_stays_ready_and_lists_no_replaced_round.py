"""A vote is corrected, and then held. At each stage every node must be ready, pass `preflight`, and raise no alarm.

Once the board has withdrawn the first round, no node may list it.
"""

import json
import re

from rig import promise, until, within
from rig.operator import AT_ONCE, Bodies

WRONG_IF_0 = "running|ready|register_ready"
WRONG_IF_1 = "board_stalled|absent_nodes|blamed_servers|record_refuted|clock_wrong|own_call_failed|secret_overdue"
ALARM = re.compile(rf"^parmix_(?:(?:{WRONG_IF_0})\b\S* 0|(?:{WRONG_IF_1})\b\S* [1-9])", re.M)

with Bodies() as cluster:

    def alarms(name):
        code, why = cluster.ask(name, "/readyz")
        return ALARM.findall(cluster.get(name, "/metrics").decode()) + [why] * (code != 200)

    def check(stage, has_skipped=False):
        for name in cluster.names:
            # Most alerts wait for a minute.
            promise(within(60, lambda name=name: not alarms(name)), f"{stage}, {name} says {alarms(name)}")
        for name in "n0", "n4":
            said = cluster.run("preflight", name)
            failed = re.findall(r"^FAIL +(.*)", said.out, re.M)
            # Only the nodes' clocks skip ahead, so the command's own is then truly off.
            is_the_skip = failed and all(re.match(r"clock +-(3699|3700)\d{3} ms", it) for it in failed)
            is_well = said.code == 0 or (has_skipped and is_the_skip)
            promise(is_well, f"{stage}, the preflight of {name} says {said}")

    old, links = cluster.open_round("vote", open="in 30m", more=AT_ONCE)
    until("the key", lambda: cluster.get("n0", cluster.path("vote") + "/v1/key"))
    check("before the opening")
    cluster.edit("vote", "in 30m", "in 0s")
    round = cluster.propose("vote")
    check("while a correction waits")
    cluster.approve(round)
    cluster.await_retirement(old)
    cluster.await_opening("vote")
    for name in cluster.names:
        listed = [it["round"] for it in json.loads(cluster.get(name, "/v1/rounds"))]
        promise(listed == [round], f"{name} lists {listed}")
    cluster.cast("vote", list(links.values())[:3])
    check("during the vote")
    cluster.close("vote")
    cluster.await_retirement(round)
    check("after the vote", has_skipped=True)
    cluster.stop_all()
    for name in cluster.names:
        cluster.start(name)
    check("after a restart", has_skipped=True)
