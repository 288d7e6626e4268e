"""docs/spec.md 4.1: a file manager's litter "never makes a record wrong".

`parmix finish` waits for the result, and meanwhile a file manager leaves `.DS_Store` in the folder `record`.
"""

import subprocess

from rig import CONTROL, promise, until
from rig.results import Votes

with Votes() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast_all("vote", links, [["Yes"]] * 3)
    pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    finish = subprocess.Popen([cluster.parmix, "finish"], cwd=cluster.dir / "vote", **pipes)
    until("the record's folder", (cluster.dir / "vote/record/board.log").exists)
    if not CONTROL:
        (cluster.dir / "vote/record/.DS_Store").write_bytes(b"\0\0\0\1Bud1")
    cluster.close("vote")
    said = finish.communicate(timeout=120)[0]
    print(f"[exit {finish.returncode}]", said[-400:])
    promise(finish.returncode != 3, "`parmix finish` calls a right record wrong because of .DS_Store")
    assert finish.returncode in ((0,) if CONTROL else (0, 1))
