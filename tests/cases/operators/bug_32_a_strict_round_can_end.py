"""A server is down with its one-time keys used up when a round with `strict_secrecy` is proposed. Either that is refused, or the round ends."""

import re
import sys

from rig import promise, until, within
from rig.cluster import Cluster

STOCK_OF_KEYS = 16

with Cluster(servers=3, witnesses=2) as cluster:
    cluster.stop("n2")
    for number in range(STOCK_OF_KEYS):
        cluster.new("earlier", open=f"in {number + 1}m")
        cluster.propose("earlier")
        for name in cluster.running:
            until(f"{name} to make new keys", lambda: len(list((cluster.dir / name).glob("**/*-" + "?" * 64))) >= STOCK_OF_KEYS)
    cluster.new("vote", more="strict_secrecy = true")
    said = cluster.run("propose", cwd="vote", say="yes\n")
    if said.code and "strict_secrecy" in said.err:
        sys.exit(0)
    assert said.code == 0 and "was to be had of n2 (node 2), who" in said.out, said
    round = re.search(r"^Round (\w{64})", said.out, re.M)[1]
    cluster.start("n2")
    cluster.ok("propose", cwd="vote")
    cluster.approve(round)
    cluster.skip(5)
    links = cluster.invite("vote")
    cluster.cast("vote", [links[member] for member in "123"])
    cluster.skip(3700)
    until("the end of the mix", lambda: cluster.stage("vote") in ("decrypting", "published", "aborted"))
    has_ended = within(30, lambda: cluster.stage("vote") != "decrypting")
    promise(has_ended, "every node is up and honest, and the round can neither decrypt nor abort")
