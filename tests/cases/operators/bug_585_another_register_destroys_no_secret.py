"""The holder of the organiser's key proposes an open round's id on another register, and withdraws it there.

The two acts are made as spec 5.4 says. The control proposes and withdraws an id that is no round's.
"""

import os
import struct

from rig import CONTROL, promise, within
from rig.life import Life
from rig.signing import post

with Life() as cluster:
    trial, _ = cluster.open_round("trial", members=3, cutoff="in 5h")
    round, links = cluster.open_round("vote", members=3)
    cluster.cast("vote", links.values())
    id = os.urandom(32) if CONTROL else bytes.fromhex(round)
    propose = b"\x07\x00" + id + b"\x00\x00" + struct.pack("<II", 1, 1) + bytes(32)
    answers = [post(cluster, cluster.register("trial"), act) for act in (propose, b"\x07\x03" + id)]
    print("Propose and Withdraw:", answers)
    assert not CONTROL or answers == [200, 200]
    def without():
        return [name for name in cluster.server_names if not cluster.secret(name, round).exists()]
    within(10, lambda: len(without()) == cluster.servers)
    lost = without()
    print("the round is", cluster.standing(cluster.register("vote"), round), "and its secret is gone on", lost)
    cluster.skip(3700)
    end = cluster.attempt(45, "finish", cwd="vote")
    print("finish:", str(end)[-400:])
    if lost:
        print("restore:", cluster.restore(lost[0], round))
    promise(not lost and end.code == 0, f"{lost} destroyed the secret of an open round with three receipts")
