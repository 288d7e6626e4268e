"""A flood of handshakes from the twenty addresses that members share. Nothing is in front of the ports, and the cutoff cannot move."""

from rig import promise
from rig.strangers import flooded_among_members

run = flooded_among_members()
early, lost = run.lost()
assert early == 4500, early
assert lost < 450, f"{lost} are lost, which is far more than this bug costs"
promise(lost == 0, f"{lost} ballots that were cast by the close have no receipt")
