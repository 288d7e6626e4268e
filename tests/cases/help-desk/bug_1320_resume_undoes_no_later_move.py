"""A move to the wrong constituency gets no certain answer. The clerk then makes the right one, and sends its code.

Some time later the desk runs `resume`, as the guide says to after UNCERTAIN. In the control the first move is never tried.
"""

from rig import CONTROL, promises
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    if not CONTROL:
        cluster.uncertain("annual", "move", "1", "--to", "Staff")
    link = link_in(cluster.done("annual", "move", "1", "--to", "Borrowers"))
    cluster.desk("annual", "resume")
    found = cluster.done("annual", "look-up", "1")
    print(cast := cluster.vote("annual", link))
    promises(
        ("in Borrowers" in found.out, f"`resume` has undone a move that was confirmed later: {found.out.strip()}"),
        (cast.code == 0, f"the confirmed move's code is void: {cast}"),
    )
