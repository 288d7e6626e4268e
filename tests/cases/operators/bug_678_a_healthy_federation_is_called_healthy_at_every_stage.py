"""At each stage of a vote with no fault, `preflight` has no FAIL, `/readyz` passes, and no gauge that raises an alert is set."""

import re

from rig import ROOT, promise, until, within
from rig.operator import Bodies

# The rules that hold one gauge against a number, with or without an exception.
RULES = re.findall(r"expr: (parmix_\w+) (==|>) (\d)(?: unless .*| and parmix_phase . \d)?$", (ROOT / "deploy/alerts.yml").read_text(), re.M)
assert len(RULES) >= 10, RULES

with Bodies() as cluster:

    def troubles(name):
        code, readiness = cluster.ask(name, "/readyz")
        found, metrics = [readiness] * (code != 200), cluster.get(name, "/metrics").decode()
        for gauge, sign, limit in RULES:
            values = map(float, re.findall(rf"^{gauge}(?:{{.*}})? (\S+)$", metrics, re.M))
            found += [gauge for value in values if (value == int(limit) if sign == "==" else value > int(limit))]
        return found

    def check(stage):
        for name in cluster.names:
            promise(within(30, lambda name=name: not troubles(name)), f"{stage}, {name} has {troubles(name)}")
        # This case moves the nodes' clocks, and not that of the command.
        failed = [it for it in cluster.run("preflight", "n0").out.splitlines() if it.startswith("FAIL") and "FAIL  clock" not in it]
        promise(not failed, f"{stage}, preflight says {failed}")

    def await_phase(phase):
        until(phase, lambda: all(cluster.status(name, "vote").get("phase") == phase for name in cluster.names))

    check("with no round")
    cluster.new("vote", open="in 4h", cutoff="in 5h", more='approve_by = "in 3h"\nlatest_cutoff = "in 6h"\nembargo_until = "in 7h"')
    round = cluster.propose("vote")
    until("the proposal", lambda: all((cluster.dir / name / "rounds" / round / "manifest.json").exists() for name in cluster.names))
    check("with a proposal")
    cluster.approve(round)
    links = cluster.invite("vote")
    check("before the opening")
    cluster.skip(4.1 * 3600)
    await_phase("intake")
    cluster.cast("vote", list(links.values())[:3])
    check("in intake")
    cluster.skip(5.1 * 3600)
    await_phase("embargoed")
    check("under the embargo")
    cluster.close("vote", 7.1 * 3600)
    check("with a result")
    cluster.await_retirement(round)
    cluster.ok("retire", "n0", "--round", round, "--remove")
    check("after a removal")
