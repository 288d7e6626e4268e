"""A clerk's revocation of 5 gets no certain answer. A slip in 5's name is mended, and the request is confirmed again, as the guide says.

In the control 5's street is mended.
"""

from rig import CONTROL, promise
from rig.console import Console
from rig.society import HEAD, Office, society

REQUESTS = "votes/annual/desk/requests"

with Office() as cluster:
    _, links = cluster.open_round("annual", members=society().replace("5,Member 5,", "5,Jon Smith,"), more=HEAD)
    cluster.await_desk("annual")
    console = Console(cluster)
    try:
        ticket = console.add("clerk").ok("POST", REQUESTS, {"kind": "revoke", "id": "5"})["ticket"]
        for name in "n0", "n4":
            cluster.stop(name)
        assert console.officer.ok("POST", f"{REQUESTS}/{ticket}", {})["kind"] == "uncertain"
        for name in "n0", "n4":
            cluster.start(name)
        cluster.await_readiness()
        cluster.done("annual", "amend", "5", "--set", "address=5 Low Street" if CONTROL else "name=John Smith")
        answer = console.officer.ok("POST", f"{REQUESTS}/{ticket}", {})
        print(answer)
    finally:
        console.process.kill()
    cluster.desk("annual", "look-up", "5")
    cluster.desk("annual", "resume")
    voted = cluster.vote("annual", links["5"])
    print(voted)
    promise((answer["kind"] == "refused") == (voted.code == 0), "the console said that the revocation was refused, and it holds")
