"""The members' list calls its column of names "Full Name"."""

from rig import promise
from rig.console import members
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.open_round("annual", members=members(10).replace(",name,", ",Full Name,").replace("Member 7,", "Ann Lee,"), more=AT_ONCE)
    letters = (cluster.dir / "annual/letters/letters-00001.html").read_text()
    promise("<address>Ann Lee" in letters, "a letter is addressed to a number, though the list has the name")
