"""P77, P78: a changed record is refused, and both verifiers give the same verdict.

In the record of three ballots, one file after another gets zeros at its end, up to 8 GiB. They take no room on the disk, or in a packed copy.
Each verifier may use 3 GiB. The control pads to 8 MiB.
"""

import os
import resource
import subprocess

from rig import CONTROL, ROOT, promises
from rig.results import Votes
from rig.verifiers import manifest_of


def limit():
    resource.setrlimit(resource.RLIMIT_DATA, (3 << 30, 3 << 30))


with Votes() as cluster:
    cluster.hold("vote", [["Yes"]] * 3)
    record, claims = cluster.dir / "vote/record", []
    assert manifest_of(record)["register"]
    for name in "manifest.json", "register.json", "roll.bin", "board.log":
        length = (record / name).stat().st_size
        os.truncate(record / name, 8 << (20 if CONTROL else 30))
        first, second = (
            subprocess.run([*command, record], capture_output=True, text=True, preexec_fn=limit)
            for command in ([cluster.parmix, "verify"], [ROOT / "verifier/verify"])
        )
        os.truncate(record / name, length)
        assert first.returncode == 3, first
        claims.append(
            (second.returncode == 3, f"{name}: parmix verify exits with 3, and the second verifier with {second.returncode}: {second.stderr.strip()}")
        )
    promises(*claims)
