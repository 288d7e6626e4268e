"""920. `roles` is the list that 0.5.0's refusal showed as its example, beside titles that parmix does not know.

All three voters choose to merge. The control names the roles by title.
"""

from rig import CONTROL, promise
from rig.operator import AT_ONCE
from rig.stories import Suspect

ROLES = '{ for = "Merge", against = "Stay apart" }' if CONTROL else '["against", "for"]'

with Suspect() as cluster:
    cluster.new("vote", more=AT_ONCE)
    cluster.edit("vote", "Do you accept the agreement?", "Should the two unions merge?")
    cluster.edit("vote", 'options = ["Yes", "No"]', f'options = ["Merge", "Stay apart"]\nroles = {ROLES}')
    said = cluster.run("propose", cwd="vote", say="yes\n")
    print(said.code, [line for line in said.text.splitlines() if "Merge" in line or "Stay apart" in line])
    if said.code == 0:
        cluster.approve(cluster.round_of("vote"))
        links = cluster.invite("vote")
        cluster.await_opening("vote")
        for id in "123":
            assert cluster.vote("vote", links[id], answer="Merge").code == 0
        cluster.close("vote")
        said = cluster.show("finish", cwd="vote")
        promise("merge?  Carried." in said.out, "all voted to merge, and the motion to merge is declared lost")
