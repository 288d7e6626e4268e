"""The desk adds a late member. A new export, which has her, is saved as the members' list and imported, as the guide says.

The vote then aborts with too few ballots, and is to be held again. In the control the export only changes an address.
"""

import shutil

from rig import CONTROL, promise
from rig.society import HEAD, Office, society

EVE = "31,Eve Late,eve@members.test,5 Elm Road,Savers\n"

with Office() as cluster:
    cluster.open_round("annual", members=society(), fewest=3, more=HEAD)
    cluster.await_desk("annual")
    folder = cluster.dir / "annual"
    (folder / "late.csv").write_text("id,name,email,address,class\n" + EVE)
    cluster.done("annual", "add", "--list", "late.csv")
    (folder / "members.csv").write_text(society().replace(",3 High Street", ",3 New Road") + ("" if CONTROL else EVE))
    cluster.done("annual", "import")

    cluster.skip(3700)
    assert cluster.run("finish", cwd="annual").code == 5
    (folder / "aborted").mkdir()
    for name in "record", "result":
        shutil.move(folder / name, folder / "aborted")
    cluster.edit("annual", 'cutoff = "in 1h"', 'cutoff = "in 3h"')
    print(str(said := cluster.run("propose", cwd="annual", say="yes\n"))[-400:])
    promise(said.code == 0, f"the list has just the members on the roll, and the vote cannot be held again: {said}")
