"""n0 has approved nothing. Every node is down while it and two others agree to a later cutoff."""

from rig import promise, within
from rig.life import Life, utc

with Life() as cluster:
    cluster.new("vote")
    round = cluster.propose("vote")
    cluster.approve(round, cluster.names[1:])
    cluster.invite("vote")
    cluster.await_proposal("n0", round)
    for name in cluster.names:
        cluster.stop(name)
    for name in "n0", "n1", "n2":
        said = cluster.run("extend", name, "--round", round, "--until", utc(cluster.times("vote")["cutoff_ms"] + 600_000))
        assert said.code == 4, said
    for name in cluster.names:
        cluster.start(name)
    promise(within(40, lambda: cluster.status("n1", "vote").get("extension")), "a majority has agreed, and the cutoff stays")
