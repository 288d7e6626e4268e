"""The desk asks whether a member voted in the first vote, after a change of bodies. The control keeps the bodies."""

from rig import CONTROL, promise
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    if CONTROL:
        cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h")
        cluster.approve(cluster.propose("autumn"))
    else:
        cluster.change_bodies("autumn", "annual")
    said = cluster.run("issuer", "look-up", "1", "--manifest", "manifest.json", cwd="annual")
    promise(said.code == 0, f"the desk refuses its own folder's vote: {said}")
