"""Nine servers and two witnesses approve a round, and are all restored before its board has run. It ends in a verified result."""

import json
import shutil

from rig import promise, until, within
from rig.life import Life

with Life(9, 2, 3) as cluster:
    cluster.new("vote", open="in 30m")
    round = cluster.propose("vote")
    for name in cluster.names:
        cluster.await_proposal(name, round)
    for name in cluster.names:
        cluster.stop(name)
    cluster.approve(round)
    for name in cluster.names:
        shutil.rmtree(cluster.dir / name)
        assert [cluster.restore(name, what).code for what in ("identity", round)] == [0, 0]
        cluster.start(name)
    assert cluster.propose("vote") == round
    is_running = within(180, lambda: all(cluster.status(name, "vote").get("caught_up") for name in cluster.names))
    promise(is_running, "the round does not start on every node")
    links = list(cluster.invite("vote").values())
    cluster.skip(31 * 60)
    until("the opening", lambda: cluster.stage("vote") == "intake")
    for link, answer in zip(links, ["Yes"] * 6 + ["No"] * 4, strict=True):
        said = cluster.vote("vote", link, answer=answer)
        promise(said.code == 0, f"a member gets no receipt: {said}")
    cluster.close("vote")
    said = cluster.run("verify", "--follow", "--manifest", "manifest.json", "--json", cwd="vote")
    promise(said.code == 0, f"the record does not verify: {said}")
    result = json.loads(said.out)["result"]
    promise(result["tally"]["questions"][0]["counts"] == [6, 4], f"the result is not that of the ballots: {result}")
