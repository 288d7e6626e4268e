"""A correction is not approved, so the first round opens and stands. The desk changes an address, and says to run `invite`.

In the control no correction is proposed.
"""

from rig import CONTROL, promise
from rig.society import HEAD, Office, society

with Office() as cluster:
    round, links = cluster.open_round("annual", members=society(), open="in 15s", more=HEAD)
    if not CONTROL:
        cluster.edit("annual", "Annual vote", "The annual vote")
        assert cluster.propose("annual") != round
    cluster.ok("submit", links["1"], "--url", cluster.urls["n1"], "--round", round, "--answer", "Yes")
    assert "run `parmix invite`" in cluster.done("annual", "amend", "5", "--set", "address=5 New Road").text
    print(said := cluster.run("invite", cwd="annual"))
    promise(said.code == 0, f"the vote is open and has a ballot, and its letters cannot be made again: {said}")
