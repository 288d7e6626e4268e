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

    promise(not (cluster.dir / "vote/letters.secret").exists(), "`forget` needs the nodes to destroy the letters")

    # Only the servers know whether a later vote needs the desk.
    result.write_text(own)
    said = cluster.ok("forget", cwd="vote", say="yes\n")
    promise(secret.exists(), "`forget` takes the nodes' silence for the end of all votes")
    promise("forget --everything" in said.text, "`forget` keeps the issuer's secret, and names no way to destroy it")
    cluster.ok("forget", "--everything", cwd="vote", say="yes\n")
    promise(not secret.exists(), "`forget --everything` keeps the issuer's secret")
