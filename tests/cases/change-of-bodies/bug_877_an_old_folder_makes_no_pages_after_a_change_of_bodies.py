"""After a change of bodies, `invite` in the first vote's folder must not offer pages that know only the old nodes."""

from rig import promises, until
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    first, links = cluster.open_round("annual", more=AT_ONCE)
    cluster.cast("annual", list(links.values())[:3])
    cluster.close("annual")
    cluster.await_retirement(first)
    cluster.change_bodies("autumn", "annual")
    until("the new pages", lambda: cluster.run("invite", cwd="autumn").code == 0)
    said = cluster.run("invite", cwd="annual")
    promises(
        (said.code == 1 and "Serve" not in said.text, f"the old folder offers its pages: {said}"),
        ("a vote with the new bodies" in said.err, "it does not say where to make them"),
    )
