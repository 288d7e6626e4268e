"""P78: both verifiers give the same verdict.

The nodes put a server's `Speed` just before the opening of a round that then has too few inputs, and certify the board again.
The control has them certify it as it was.
"""

from rig import CONTROL, promise
from rig.results import Votes
from rig.verifiers import manifest_of, recertify, second_verifier

with Votes() as cluster:
    round, _ = cluster.open_round("vote", fewest=3)
    cluster.wait_open("vote")
    # Server 0 is down at the close, so that it states no second speed.
    cluster.stop("n0")
    cluster.close("vote")
    cluster.ok("fetch", "record", cwd="vote")
    record = cluster.dir / "vote/record"
    cutoff_ms = manifest_of(record)["times"]["cutoff_ms"]
    speed = b"\x01\x00\x00\x0d" + cutoff_ms.to_bytes(8, "little") + (1).to_bytes(4, "little")
    recertify(cluster, record, [] if CONTROL else [speed])
    first, second = cluster.run("verify", record, "--round", round), second_verifier(record, "--round", round)
    print("parmix verify:", first, "\nverifier/verify:", second)
    promise(first.code == second.code, f"parmix verify exits with {first.code}, and the second verifier with {second.code}")
