"""A board is lost in mid-vote. The bodies do all that changing-bodies.md says: give up, start a successor, and retire the lost round.

The successor's vote runs, and /readyz passes. The rules are those of deploy/alerts.yml that hold one gauge against a number.
In the control the first vote is aborted, and no board is lost.
"""

import re

from rig import CONTROL, ROOT, promise, until, within
from rig.operator import AT_ONCE, Bodies

PAGES = {
    "NodeNotReady": "parmix_ready == 0 unless parmix_awaiting_approvals == 1",
    "BoardStalled": "parmix_board_stalled == 1 unless parmix_awaiting_approvals == 1",
    "RoundWaiting": "parmix_waiting == 1 and parmix_phase > 0",
}
assert all(rule in (ROOT / "deploy/alerts.yml").read_text() for rule in PAGES.values()), "the rules have changed"

with Bodies() as cluster:

    def firing(name):
        samples = re.findall(r'^(parmix_\w+)\{round="(\w+)"\} (\S+)$', cluster.get(name, "/metrics").decode(), re.M)
        found = set()
        for of in {round for _, round, _ in samples}:
            gauges = {gauge: float(value) for gauge, round, value in samples if round == of}
            for alert, rule in PAGES.items():
                try:
                    found |= {(alert, of)} if eval(rule.replace("unless", "and not"), {}, gauges) else set()
                except NameError:
                    pass
        return found

    round, links = cluster.open_round("annual", more=AT_ONCE)
    cluster.cast("annual", [links["1"]])
    lost = ["n0", "n1", "n2"]
    if not CONTROL:
        cluster.wipe(lost, round)
        for name in lost:
            cluster.start(name)
        for name in cluster.names:
            until("the loss to be known", lambda name=name: (cluster.status(name, "annual").get("stalled") or {}).get("for_good"))
    for name in lost:
        cluster.ok("abort" if CONTROL else "give-up", name, "--round", round, "--reason", "Three disks are lost.")
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h")
    cluster.ok("propose", "--new-register", cwd="autumn", say="yes\nyes\n")
    cluster.approve(cluster.round_of("autumn"))
    until("the successor to start", lambda: cluster.has_started("autumn"))
    for name in cluster.names:
        cluster.ok("retire", name, "--round", round, "--unfinished")
    cluster.skip(4400)
    cluster.await_opening("autumn")
    assert cluster.counts("autumn", links["1"])
    cluster.await_readiness()
    promise(within(30, lambda: not firing("n3")), f"/readyz passes and `rounds` shows {round[:12]} as retired, and these page: {sorted(firing('n3'))}")
