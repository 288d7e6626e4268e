"""A clerk adds a late member with a slip in the id, revokes that, and adds the right id. The member then comes to another desk.
Only one slot is live. In the control the clerk makes no slip."""

from rig import CONTROL, promises
from rig.console import change
from rig.operator import AT_ONCE, Bodies

MEMBERS = "id,name,region\n" + "".join(f"2024-000{n},Member {n},{['Isles', 'North'][n % 2]}\n" for n in range(1, 9))
MORE = AT_ONCE + 'constituency_column = "region"\nlate_members = 20\npaper_ballots = 4\n'
with Bodies() as cluster:
    cluster.open_round("vote", members=MEMBERS, more=MORE)
    cluster.copy("vote", "hall")
    for id, slip in ("2024-0315", "2024-315"), ("2024-0316", "2024-316"):
        if not CONTROL:
            change(cluster, "vote", "add", slip, "--to", "Isles")
            change(cluster, "vote", "revoke", slip)
        change(cluster, "vote", "add", id, "--to", "Isles", *([] if CONTROL else ["--other-person"]))
    paper = cluster.run("issuer", "paper", "2024-0315", cwd="hall")
    reissue = cluster.run("issuer", "reissue", "2024-0316", cwd="hall")
    print("the id that it says to use:", cluster.run("issuer", "paper", "2024-315", cwd="hall"))
    promises((paper.code == 0, f"no paper: {paper}"), (reissue.code == 0, f"no new code: {reissue}"))
