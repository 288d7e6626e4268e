"""A witness gives a host name with an underscore. Either that is refused, or the four servers start a round without it."""

import sys

from rig import promise, within
from rig.cluster import Cluster


class WithBadAddress(Cluster):
    def place(self, name, http):
        host = "vote_1.example.org" if name == "n4" else "127.0.0.1"
        return ["--host", host, "--url", self.urls[name], "--proxy", http]

    def ok(self, *args, **how):
        said = self.run(*args, **how)
        if said.code and "vote_1" in said.err:
            sys.exit(0)
        assert said.code == 0, said
        return said


with WithBadAddress() as cluster:
    cluster.stop("n4")
    cluster.new("vote")
    cluster.approve(cluster.propose("vote"), cluster.names[:4])
    has_started = within(30, lambda: cluster.status("n0", "vote").get("phase") == "intake")
    assert has_started or "vote_1" in cluster.log("n0"), cluster.log("n0")
    promise(has_started, "one node's address keeps the four honest servers from starting the round")
