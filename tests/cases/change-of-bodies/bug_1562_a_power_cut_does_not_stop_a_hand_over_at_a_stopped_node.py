"""P52, and changing-bodies.md: `hand-over` "also works with the node stopped". A leaver loses power just after a revocation.

The last record of its `known` is not synced, and lies across two sectors. The length and the first sector reach the disk, and the second does not.
In the control both do.
"""

import struct
import time

from rig import CONTROL, promises
from rig.stories import Suspect, zero_from

SECTOR, HEAD = 512, 36


def boundary_in_last_record(data):
    start = end = 0
    while end < len(data):
        start, end = end, end + HEAD + struct.unpack_from("<I", data, end + 32)[0]
    boundary = (end - 1) // SECTOR * SECTOR
    is_final = data[start + HEAD] == 1
    return boundary if is_final and boundary > start + HEAD and any(data[boundary:]) else None


with Suspect() as cluster:
    first, links = cluster.hold("annual", members=60)
    cluster.await_retirement(first)
    known = cluster.board_file("n3", "known")
    for id in range(4, 60):
        cluster.ok("issuer", "revoke", id, cwd="annual")
        time.sleep(1)
        if boundary := boundary_in_last_record(known.read_bytes()):
            break
    cluster.stop("n3")
    assert boundary and boundary == boundary_in_last_record(known.read_bytes())
    if not CONTROL:
        zero_from(known, boundary)

    names = cluster.new_bodies("federation-2", 5)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.approve(cluster.propose("autumn"), names)
    said = cluster.hand_over("n3")
    cluster.start("n3")
    alarms = [line for line in cluster.log("n3").splitlines() if "is damaged" in line]
    promises((said.code == 0, f"the stopped node cannot sign: {said}"), (not alarms, f"a sound disk is called damaged: {alarms}"))
