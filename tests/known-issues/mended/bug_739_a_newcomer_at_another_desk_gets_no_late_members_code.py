"""help-desk.md: a newcomer who is given a late member's id at another desk gets no code. In the control it is the same desk."""

import shutil

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change
from rig.office import merge_rows

HEAD = "id,name,email,address,region\n"
MEMBERS = HEAD + "".join(f"{n},Member {n},m{n}@m.test,{n} High Street,{['Isles', 'North'][n % 2]}\n" for n in range(101, 141))
MORE = 'constituency_column = "region"\nlate_members = 20'

with Cluster() as cluster:
    _, links = cluster.open_round("annual", members=MEMBERS, more=MORE)
    folder = cluster.dir / "annual"
    change(cluster, "annual", "reissue", "140")  # waits for the desk to open
    shutil.copytree(folder, cluster.dir / "hall")
    for desk, row, out in ("annual", "Eve,eve@m.test,1 Oak Road", "eve"), ("annual" if CONTROL else "hall", "Zed,zed@m.test,9 Other Road", "zed"):
        (cluster.dir / desk / "late.csv").write_text(f"{HEAD}501,{row},Isles\n")
        print(said := cluster.run("issuer", "add", "--list", "late.csv", "--out", out, cwd=desk))
    promise(said.code or merge_rows(cluster.dir / desk / "zed")[0]["link"] != merge_rows(folder / "eve")[0]["link"], "Zed's letter has Eve's code")
