"""Two namesakes are on the board, and the hall has neither on file, as after a race whose answers were lost.
The annex has added the later one as another person."""

from rig import promise
from rig.console import change
from rig.operator import AT_ONCE, Bodies

MEMBERS = "id,name,region\n" + "".join(f"2024-000{n},Member {n},{['Isles', 'North'][n % 2]}\n" for n in range(1, 9))
MORE = AT_ONCE + 'constituency_column = "region"\nlate_members = 20\npaper_ballots = 4\n'

with Bodies() as cluster:
    cluster.open_round("vote", members=MEMBERS, more=MORE)
    cluster.copy("vote", "hall")
    cluster.copy("vote", "annex")
    change(cluster, "vote", "add", "2024-0315", "--to", "Isles")
    change(cluster, "annex", "add", "2024-315", "--to", "Isles", "--other-person")
    for command, *options in (
        ["reissue"],
        ["reissue", "--request", "lost"],
        ["paper"],
        ["move", "--to", "North"],
        ["revoke", "--to", "North"],
        ["add", "--to", "Isles"],
    ):
        said = cluster.run("issuer", command, "2024-315", *options, cwd="hall")
        promise(said.code == 3 and "added after 2024-0315" in said.text, f"{command} uses the later namesake's slot: {said}")
    promise(cluster.run("issuer", "reissue", "2024-0315", cwd="hall").code == 0, "the earlier one gets no new code")
    for desk in "annex", "hall":
        promise(cluster.run("issuer", "reissue", "2024-315", cwd=desk).code == 0, f"another person gets no new code at the {desk}")
