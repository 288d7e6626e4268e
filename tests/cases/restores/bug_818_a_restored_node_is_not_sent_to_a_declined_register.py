"""Every body declines a first vote, so its register never runs. A node is then restored."""

from rig import promise, until, within
from rig.life import Life

with Life() as cluster:
    cluster.new("mistake", more='approve_by = "in 0s"')
    round = cluster.propose("mistake")
    for name in cluster.names[:-1]:
        cluster.decline(name, round)
    cluster.lose_disk("n0")
    # The witness still has the manifest, and passes it on.
    cluster.await_proposal("n0", round)
    until("its peers' news", lambda: not (cluster.dir / "n0/restored").exists())
    promise(within(20, lambda: cluster.get("n0", "/readyz")), f"a vote that all declined keeps it unready: {cluster.ask('n0', '/readyz')}")
    promise("FAIL" not in cluster.run("preflight", "n0").out, "preflight does not agree with /readyz")
