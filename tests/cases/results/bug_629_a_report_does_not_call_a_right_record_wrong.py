"""docs/spec.md 4.1: litter "never makes a record wrong". docs/auditor.md: exit code 3 means that "the record is wrong".

`parmix report` is given a record with `.DS_Store` in it, the folder above a record, and a record that it has just
written its own report into. It may refuse each, but not with 3. The control names a clean record three times.
"""

import shutil

from rig import CONTROL, promises
from rig.results import Votes

with Votes() as cluster:
    round, _ = cluster.hold("vote", [["Yes"]] * 3)
    for copy in "littered", "download/record", "inside":
        shutil.copytree(cluster.dir / "vote/record", cluster.dir / copy)

    def report(record, cwd="."):
        said = cluster.run("report", record, "--round", round, cwd=cwd)
        print(record, said)
        assert said.code in ((0,) if CONTROL else (0, 1, 3))
        return said.code

    if not CONTROL:
        (cluster.dir / "littered/.DS_Store").write_bytes(b"\0\0\0\1Bud1")
    twice = [report("inside") if CONTROL else report(".", cwd="inside") for _ in range(2)]
    promises(
        (report("littered") != 3, "a record with .DS_Store is called wrong"),
        (report("download/record" if CONTROL else "download") != 3, "the folder above a record is called a wrong record"),
        (3 not in twice, "`parmix report .` makes the record wrong with its own report.html"),
    )
