"""Eleven nodes have one register with an approved series, and then five. Nobody votes. Each reading waits until the nodes have settled."""

import time
from pathlib import Path

from rig import promise
from rig.life import Life

MORE, SETTLING_S, WATCHED_S = 4, 70, 30


def cores(process):
    def used_s():
        fields = Path(f"/proc/{process}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / 100

    time.sleep(SETTLING_S)
    before = used_s()
    time.sleep(WATCHED_S)
    return (used_s() - before) / WATCHED_S


with Life(servers=9, witnesses=2, tolerate=3) as cluster:
    cluster.open_meeting("first")
    before = cores(cluster.running["n0"].pid)
    for number in range(MORE):
        cluster.open_meeting(f"meeting-{number}")
    each = (cores(cluster.running["n0"].pid) - before) / MORE
    print(f"With one register a node takes {before:.3%} of a core, and {each:.3%} for each further one.")
    promise(each < 0.002, f"a waiting register takes {each:.3%} of a core")
