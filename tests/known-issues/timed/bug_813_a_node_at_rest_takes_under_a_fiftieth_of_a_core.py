"""Eleven nodes have five registers, each with an approved series. Nobody votes. The reading waits until the nodes have settled."""

import time
from pathlib import Path

from rig import promise
from rig.life import Life

REGISTERS, SETTLING_S, WATCHED_S = 5, 70, 30


def cores(process):
    def used_s():
        fields = Path(f"/proc/{process}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / 100

    time.sleep(SETTLING_S)
    before = used_s()
    time.sleep(WATCHED_S)
    return (used_s() - before) / WATCHED_S


with Life(servers=9, witnesses=2, tolerate=3) as cluster:
    for number in range(REGISTERS):
        cluster.open_meeting(f"meeting-{number}")
    share = cores(cluster.running["n0"].pid)
    promise(share < 0.02, f"a node at rest takes {share:.2%} of a core")
