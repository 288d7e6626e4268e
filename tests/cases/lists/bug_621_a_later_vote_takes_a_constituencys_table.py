"""A later vote gets a table for one constituency, as its round.toml advises. In the control the first vote had none."""

import re

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import members, shown

with Cluster() as cluster:
    tail = "" if CONTROL else '[constituency."North"]\nfewest_ballots = 2'
    cluster.open_round("annual", members=members(), more='constituency_column = "region"', tail=tail)
    cluster.ok("new", "autumn", "--after", "annual")
    path = cluster.dir / "autumn/round.toml"
    plan = re.sub(r"^open = .*", 'open = "in 3h"\nfewest_ballots = 2', path.read_text(), flags=re.M)
    plan = re.sub(r"^close = .*", 'close = "in 4h"', plan, flags=re.M)
    path.write_text(plan + '\n[constituency."South"]\nfewest_ballots = 3\n')
    said, is_accepted = shown(cluster, "autumn")
    promise(is_accepted, f"the table that the file itself advises is refused: {said}")
