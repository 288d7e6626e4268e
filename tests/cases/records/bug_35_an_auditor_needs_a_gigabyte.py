"""One server answers /v1/result with 40 MB of nested lists, in a round of three ballots."""

import asyncio
import os
import re
import subprocess

from rig import promise
from rig.links import Relayed

NEST = b"[" * 100 + b"]" * 100
LIE = b'{"x":[' + b",".join([NEST] * 200_000) + b"]}"


class OneLiar(Relayed):
    async def intercept(self, name, request):
        if re.match(rb"GET \S*/v1/result ", request):
            if name == "n0":
                return b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n" % len(LIE) + LIE
            # At full size a result with a ranked question has 50 to 100 MB, and takes longer than this.
            await asyncio.sleep(3)


with OneLiar() as cluster:
    _, links = cluster.open_round("vote", members=3)
    cluster.cast("vote", links.values())
    cluster.close("vote")
    auditor = subprocess.Popen([cluster.parmix, "verify", "--follow", "--manifest", "manifest.json"], cwd=cluster.dir / "vote")
    _, status, usage = os.wait4(auditor.pid, 0)
    assert status == 0
    mib = usage.ru_maxrss >> 10
    promise(mib <= 1024, f"one lying server made the auditor hold {mib} MiB")
