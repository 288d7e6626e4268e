"""Two issuers move a delegate, and both confirm it. Only then is a vote of the delegates proposed.

In the control the first issuer happens to run `parmix issuer resume` before the proposal, which has nothing to do.
"""

from rig import CONTROL, promises
from rig.guards import open_with_two_issuers
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    _, links = open_with_two_issuers(cluster, members=society(), more=HEAD)
    cluster.await_desk("first")
    for id in "1", "2", "3":
        cluster.cast("first", [links[id][0]], "--and", links[id][1])
    cluster.close("first")

    links["9"] = [link_in(cluster.done(issuer, "move", "9", "--to", "Staff")) for issuer in ("first", "second")]
    if CONTROL:
        cluster.done("first", "resume")

    cluster.for_some("floor", "first", ["1", "2", "3", "4", "9"])
    _, proposed = cluster.start_vote("floor")
    print([line for line in proposed.text.splitlines() if "arning" in line or "lectorate" in line])
    for id, answer in ("1", "Yes"), ("2", "Yes"), ("3", "No"):
        said = cluster.vote("floor", links[id][0], "--and", links[id][1], answer=answer)
        assert said.code == 0, said
    print(moved := cluster.vote("floor", links["9"][0], "--and", links["9"][1], answer="No"))
    cluster.desk("first", "look-up", "9")
    cluster.close("floor", 11000)
    cluster.ok("finish", cwd="floor")
    result = cluster.result("floor")
    print({name: result[name] for name in ("inputs", "electorate", "declarations")})
    promises(
        (moved.code == 0, f"a listed delegate who was moved before the proposal cannot vote: {moved}"),
        (result["electorate"] == 5, f"the result's electorate is {result['electorate']}, where the list has 5 members with a vote"),
        (result["declarations"][0]["finding"] == "lost", "two delegates are for and two against, and the motion is carried"),
    )
