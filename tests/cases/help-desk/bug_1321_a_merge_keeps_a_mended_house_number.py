"""In the hall's copy of a desk, a member's "12 Mill Road" is amended to flat 1 of number 2, "1/2 Mill Road". That copy is then
merged into the main one. In the control it is amended to "21 Mill Road"."""

from rig import CONTROL, promise
from rig.console import change
from rig.office import addresses
from rig.operator import AT_ONCE, Bodies
from rig.stores import table

MENDED = "21 Mill Road" if CONTROL else "1/2 Mill Road"

with Bodies() as cluster:
    rows = [[str(n), f"Member {n}", f"{n} Mill Road"] for n in range(1, 16)]
    cluster.open_round("a", members=table(["id", "name", "address"], rows), more=AT_ONCE)
    change(cluster, "a", "resume")
    cluster.copy("a", "hall")
    change(cluster, "hall", "amend", "12", "--set", f"address={MENDED}")
    print(cluster.run("issuer", "merge", "../hall", cwd="a", say="yes\n"))
    cluster.run("issuer", "reissue", "12", "--out", "new", cwd="a")
    for address in addresses(cluster.dir / "a/new"):
        promise(MENDED in address, f"the merge dropped a confirmed change and named no conflict, so the new code goes to {address!r}")
