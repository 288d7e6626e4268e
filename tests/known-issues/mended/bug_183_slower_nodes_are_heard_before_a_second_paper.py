"""The key of a round with a paper mark is lost. Of the three nodes that answer first, one lies and one lacks the mark."""

import asyncio

from rig import promise, until
from rig.links import Relayed

NO_ROUNDS = b"HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\n\0\0\0\0"
PAPER = "paper_ballots = 8"


class Hiding(Relayed):
    async def intercept(self, name, request):
        if b"/v1/replaced-changes " in request.split(b"\r\n")[0]:
            if name in self.names[:2]:
                return NO_ROUNDS
            if name in self.names[3:]:
                await asyncio.sleep(0.5)


def await_phase(cluster, folder, *phases):
    until(phases[0], lambda: all(cluster.status(name, folder).get("phase") in phases for name in cluster.names))


with Hiding() as cluster:
    old, _ = cluster.open_round("old", more=PAPER, members=20)
    assert "HAND OUT one" in cluster.ok("issuer", "paper", "3", cwd="old").out
    for name in cluster.names[:3]:
        cluster.ok("abort", name, "--round", old, "--reason", "a misprint")
    await_phase(cluster, "old", "aborted")
    cluster.ok("forget", cwd="old", say="yes\n")
    cluster.new("new", more=PAPER, members=20)
    cluster.approve(cluster.propose("new", "--replaces", old, "--without-changes"))
    await_phase(cluster, "new", "ready", "intake")
    said = cluster.ok("issuer", "paper", "3", cwd="new").out
    promise("HAND OUT one" not in said, "a member was given a second paper ballot")
