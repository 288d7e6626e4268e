"""Two late members' letters wait in a folder from `--out`. An amendment for one is killed as it overwrites that folder's credentials.csv.

`resume` and the amendment are run again. In the control nothing is killed.
"""

from rig import CONTROL, promise
from rig.console import rows
from rig.society import HEAD, Office, society

AMEND = ["amend", "31", "--set", "address=19 Oak Lane"]

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    folder = cluster.dir / "annual"
    (folder / "late.csv").write_text("id,name,email,address,class\n31,Eve Late,,9 Oak Lane,Savers\n32,Fay Later,,1 Elm Row,Savers\n")
    cluster.done("annual", "add", "--list", "late.csv", "--out", "late")
    merge = folder / "late/credentials.csv"
    kill = ["strace", "-f", "-o", "/dev/null", "-P", str(merge), "-e", "inject=fsync,fdatasync:signal=KILL:when=1"]
    said = cluster.run("issuer", *AMEND, cwd="annual", before=[] if CONTROL else kill)
    assert said.code == (0 if CONTROL else -9), said
    words = cluster.done("annual", "resume").text + cluster.done("annual", *AMEND).text
    print(left := [row["id"] for row in rows(merge)], sorted(path.name for path in merge.parent.iterdir()))
    promise("32" in left or '"32"' in words, "a waiting letter with a good code is gone, and no command named its member")
