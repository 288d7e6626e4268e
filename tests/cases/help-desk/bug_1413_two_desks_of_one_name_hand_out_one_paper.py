"""K13. Two copies of the desk both call themselves `hall`, and have pads with the same numbers. A member asks at both.

In the control they have different names.
"""

from rig import CONTROL, promise
from rig.console import change
from rig.operator import AT_ONCE
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", more=AT_ONCE + "paper_ballots = 4\n")
    change(cluster, "annual", "look-up", "1")
    cluster.copy("annual", "annex")
    assert "HAND OUT" in cluster.desk("annual", "paper", "7", "--desk", "hall", "--stub", "1").out
    other = cluster.show("issuer", "paper", "7", "--desk", "hall", "--stub", "2", cwd="annex")
    said = cluster.show("issuer", "paper", "7", "--desk", "annex" if CONTROL else "hall", "--stub", "1", cwd="annex")
    promise(said.code != 0, "a second desk is told to hand the same member a paper")
