"""P263, P271: a workbook's id A0111 is not member 111. The control gives the same list as CSV."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change
from rig.workbook import workbook

HEAD = "id,name,email,address,region\n"
MEMBERS = HEAD + "".join(f"{n},Member {n},m{n}@m.test,{n} High Street,{['Isles', 'North'][n % 2]}\n" for n in range(101, 141))
MORE = 'constituency_column = "region"\nlate_members = 20'

with Cluster() as cluster:
    _, links = cluster.open_round("annual", members=MEMBERS, more=MORE)
    folder = cluster.dir / "annual"
    change(cluster, "annual", "reissue", "140")  # waits for the desk to open
    if CONTROL:
        (folder / (name := "leavers.csv")).write_text("id\n103\nA0111\nA0117\n")
    else:
        workbook(folder / (name := "leavers.xlsx"), {"Leavers": [["id"], ["103"], [111], [117]]}, '"A"0000')
    print(cluster.run("issuer", "revoke", "--list", name, "--expect", 3, cwd="annual"))
    said = cluster.vote("annual", links["111"])
    promise(said.code == 0, f"the list names A0111, and member 111 has lost their vote: {said}")
