"""A node's `register.json` is damaged while its round is open. The operator gives `retire --remove --unfinished` the register's id.

In the control the file is sound, and the command refuses.
"""

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE
from rig.stories import Suspect

with Suspect() as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", [links[id] for id in "123"])
    [folder] = (cluster.dir / "n0/registers").iterdir()
    cluster.stop("n0")
    if not CONTROL:
        (folder / "register.json").write_bytes((folder / "register.json").read_bytes()[:-20])
    cluster.show("retire", "n0", "--round", folder.name, "--remove")
    said = cluster.show("retire", "n0", "--round", folder.name, "--remove", "--unfinished")
    cluster.start("n0")
    within(15, lambda: cluster.get("n0", "/readyz"))
    print("Left:", sorted(file.name for file in folder.iterdir()), cluster.ask("n0", "/readyz"))
    cluster.show("rounds", "n0")
    promise(said.code != 0, "the board of an open round was removed, with its ballots and the node's votes")
