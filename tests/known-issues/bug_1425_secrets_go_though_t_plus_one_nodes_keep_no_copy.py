"""A server and the witness keep no copy of the record. In the control only the witness keeps none."""

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    for name in ["n4"] if CONTROL else ["n3", "n4"]:
        cluster.stop(name)
        settings = cluster.dir / name / "node.toml"
        kept = [line for line in settings.read_text().splitlines() if not line.startswith(("mirror", "verify"))]
        settings.write_text("\n".join(["mirror = false", "verify = false", *kept]) + "\n")
        cluster.start(name)
    round, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", list(links.values())[:3])
    cluster.skip(3700)
    until("the result", lambda: cluster.get("n0", cluster.path("vote") + "/v1/result"))
    promise(within(20, lambda: not cluster.secret("n0", round).exists()), "the vote is over, and its secret stays until an operator acts")
