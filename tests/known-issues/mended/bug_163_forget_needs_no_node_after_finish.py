"""The vote is over, `finish` has verified it, and the nodes are gone. The organiser's clock is not yet past the latest cutoff."""

from rig import promise
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"], links["2"]])
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    for name in cluster.names:
        cluster.stop(name)

    secret, result = cluster.dir / "vote/issuer.secret", cluster.dir / "vote/result/result.json"
    own = result.read_text()
    result.write_text(own.replace(round, "0" * 64))
    cluster.ok("forget", cwd="vote", say="yes\n")
    promise(secret.exists(), "another round's result lets `forget` destroy the issuer's secret")

    result.write_text(own)
    cluster.ok("forget", cwd="vote", say="yes\n")
    promise(not secret.exists(), "`forget` keeps the issuer's secret after `finish`")
