"""A machine's clock is a minute behind the other nodes'. All have approved a meeting. In the control a vote is open, too."""

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    cluster.open_meeting("congress")
    if CONTROL:
        cluster.await_standing(cluster.register("congress"), cluster.call("congress", "Motion 1"), "open")
    cluster.skip(60)
    said = cluster.run("preflight", "n0")
    checks = [line.split()[1] for line in said.out.splitlines()]
    promise("FAIL  clock" in said.out and "space" in checks, f"preflight exits with {said.code}, and has checked only {checks}")
