"""Bug 739: one desk adds Eve as 501. At another, a clerk types `issuer add 501` for Zed, and then adds his row to get a letter.
The control leaves out the bare `add`."""

from rig import CONTROL, promise
from rig.console import change, members
from rig.office import merge_rows
from rig.operator import AT_ONCE, Bodies

HEAD = "id,name,email,address\n"

with Bodies() as cluster:
    cluster.open_round("annual", members=members(40), more=AT_ONCE + "late_members = 9\n")
    cluster.copy("annual", "hall")
    (cluster.dir / "annual/late.csv").write_text(HEAD + "501,Eve,eve@m.test,1 Oak Road\n")
    change(cluster, "annual", "add", "--list", "late.csv", "--out", "eve")
    if not CONTROL:
        print(cluster.run("issuer", "add", "501", cwd="hall"))
    (cluster.dir / "hall/late.csv").write_text(HEAD + "501,Zed,zed@m.test,9 Other Road\n")
    print(said := cluster.run("issuer", "add", "--list", "late.csv", "--out", "zed", cwd="hall"))
    promise(said.code or merge_rows(cluster.dir / "hall/zed")[0]["link"] != merge_rows(cluster.dir / "annual/eve")[0]["link"], "Zed's letter has Eve's code")
