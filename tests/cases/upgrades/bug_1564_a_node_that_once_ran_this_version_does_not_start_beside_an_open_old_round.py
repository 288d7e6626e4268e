"""The new program is started once on empty nodes, as a trial. The bodies then hold their vote with 0.5.0, which takes those folders.

In the middle of it they start the new program. It must refuse, or else finish the vote. In the control there was no trial.
"""

from rig import CONTROL, PARMIX_0_5, program, promise, until, within
from rig.operator import AT_ONCE, From05

with From05() as cluster:
    if not CONTROL:
        cluster.upgrade()
        cluster.stop_all()
        cluster.parmix = PARMIX_0_5
        for name in cluster.names:
            cluster.start(name)
    _, links = cluster.open_round("annual", more=AT_ONCE)
    cluster.cast("annual", list(links.values())[:5])
    cluster.stop_all()
    cluster.parmix = str(program("parmix"))
    for name in cluster.names:
        cluster.launch(name)
    until("a start or a refusal", lambda: all(it.poll() is not None or cluster.get(name, "/readyz") for name, it in cluster.running.items()), 60)
    if all(it.poll() is not None for it in cluster.running.values()):
        assert "is of protocol version 4 and is not finished" in cluster.log("n0")
        raise SystemExit(0)
    print("a further ballot:", cluster.vote("annual", links["7"]).code)
    cluster.skip(3700)
    result = within(45, lambda: cluster.get("n0", cluster.path("annual") + "/v1/result"))
    print(cluster.run("status", cwd="annual"), cluster.ask("n0", "/readyz"), cluster.log("n0")[-600:], sep="\n")
    promise(result, "the nodes started beside an open round of 0.5.0, said ready, and its receipted ballots have no result")
