"""Only the first of two issuers has moved a delegate. The second's move would take them out of an electorate that is fixed now."""

from rig import promises
from rig.guards import open_with_two_issuers
from rig.society import HEAD, Office, society

with Office() as cluster:
    _, links = open_with_two_issuers(cluster, members=society(), more=HEAD)
    cluster.await_desk("first")
    for id in "1", "2", "3":
        cluster.cast("first", [links[id][0]], "--and", links[id][1])
    cluster.close("first")

    cluster.done("first", "move", "9", "--to", "Staff")
    cluster.for_some("floor", "first", ["1", "2", "3", "4", "9"])
    print(half := cluster.run("propose", cwd="floor", say="yes\nyes\n"))
    cluster.done("second", "move", "9", "--to", "Staff")
    print(whole := cluster.run("propose", cwd="floor", say="yes\nyes\n"))
    promises(
        (half.code != 0 and 'only one issuer has moved "9"' in half.err, f"the delegate is listed in a slot that they are leaving: {half}"),
        (whole.code == 0, f"both issuers have moved the delegate, and the vote cannot be proposed: {whole}"),
    )
