"""An organiser with an uplink of 4 Mbit/s proposes a round of 40,000 members to nine servers and two witnesses."""

from rig import promise
from rig.links import Relayed

with Relayed(9, 2, 3) as cluster:
    cluster.new("vote", members=40_000)
    cluster.up.bytes_per_s = 4_000_000 / 8
    said = cluster.run("propose", cwd="vote", say="yes\n")
    assert said.code == 0 or "hold the proposal" in said.text, said
    promise(said.code == 0, "too few nodes take the proposal, though the upload needs only half a minute")
