"""Every node is restored before the board's first start. The operator's guide names the cure, and the round then runs to its result."""

import shutil

from rig import ROOT, promise, until, within
from rig.cluster import Cluster

with Cluster() as cluster:
    cluster.new("vote", open="in 30m")
    round = cluster.propose("vote")
    for name in cluster.names:
        until(f"{name} to hold the proposal", (cluster.dir / name / "rounds" / round / "manifest.json").exists)
    for name in cluster.names:
        cluster.stop(name)
    cluster.approve(round)
    for name in cluster.names:
        shutil.rmtree(cluster.dir / name)
        for what in "identity", round:
            said = cluster.restore(name, what)
            assert said.code == 0, said
        cluster.start(name)
    assert not any(cluster.status(name, "vote") for name in cluster.names)

    promise(cluster.propose("vote") == round, "proposing again makes another round than the one that the bodies approved")
    all_run = lambda: all(cluster.status(name, "vote").get("caught_up") for name in cluster.names)
    promise(within(180, all_run), "the round does not start, though the organiser has proposed it again")
    links = cluster.invite("vote")
    cluster.skip(31 * 60)
    until("the opening", lambda: cluster.stage("vote") == "intake")
    cluster.cast("vote", [links["1"]])
    cluster.close("vote")
    until("the ballot to be counted", lambda: (now := cluster.status("n0", "vote")) and (now["phase"], now["inputs"]) == ("published", 1))

paragraphs = [" ".join(text.split()) for text in (ROOT / "docs/operator.md").read_text().split("\n\n")]
(advice,) = [text for text in paragraphs if "restored at once" in text]
promise("`parmix propose`" in advice, "the guide lets every node be restored, and does not say that the organiser must then propose again")
