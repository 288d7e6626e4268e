"""1,000 regions each elect a delegate, and all elect one council. It has 100 candidates.

One member of each region votes. The case measures the CPU that the witness takes from the result until it has verified
the record. In the control the council has eight candidates, and the record is otherwise the same.
"""

import shutil
import time

from rig import CONTROL, promise, until, within
from rig.large_votes import cpu_s, vote_in_regions
from rig.life import Life

REGIONS, PATIENCE_S = 1000, 180
LOCAL = '[[question]]\ntitle = "Who should be your delegate?"\noptions_from = "candidates.csv"\nseats = 1\n'


class Regions(Life):
    def propose(self, folder, *args):
        regions = [row.split(",")[2] for row in (self.dir / folder / "members.csv").read_text().splitlines()[1:]]
        rows = "".join(f"{region},{name}\n" for region in regions for name in ("Ann", "Bo"))
        (self.dir / folder / "candidates.csv").write_text("region,name\n" + rows)
        return super().propose(folder, *args)


with Regions() as cluster:
    vote_in_regions(cluster, REGIONS, 8 if CONTROL else 100, 10, "", LOCAL, ["--local", "Ann"])
    cluster.skip(3700)
    until("the result", lambda: "phase=Published" in cluster.log("n4"))
    began, before = time.monotonic(), cpu_s(cluster.running["n4"])
    is_verified = within(PATIENCE_S, lambda: "the record verifies" in cluster.log("n4"))
    used = cpu_s(cluster.running["n4"]) - before
    print(f"verified: {bool(is_verified)}, {time.monotonic() - began:.0f} s after the result, with {used:.0f} s of CPU")
    print(*[line[:200] for line in cluster.log("n4").splitlines()[-4:]], sep="\n")
shutil.rmtree(cluster.dir)
promise(is_verified, f"the witness has used {used:.0f} s of CPU in the {PATIENCE_S} s after the result, and has not verified {REGIONS} ballots")
