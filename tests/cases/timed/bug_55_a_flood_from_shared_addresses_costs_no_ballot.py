"""A flood of handshakes, with no credential, from the twenty addresses that members share. The ports are first alone, with the default
allowance. Then they have nginx in front, on the other cores, and the cutoff cannot move."""

from rig import promise
from rig.strangers import flooded_among_members

for defence in ["--auto-extend-s 1800", "--front-workers 4"]:
    early, lost = flooded_among_members(defence).lost()
    assert early == 4500, early
    promise(lost == 0, f"with {defence}, {lost} ballots that were cast by the close have no receipt")
