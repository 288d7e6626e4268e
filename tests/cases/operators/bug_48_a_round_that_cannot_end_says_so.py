"""Three of five nodes lose their disks in intake, which stops the board for good. Every server's operator then gives up."""

import shutil
import subprocess

from rig import promise, until
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    lost = cluster.names[2:]
    for name in lost:
        cluster.stop(name)
        shutil.rmtree(cluster.dir / name)
    for name in lost:
        assert cluster.restore(name, round).code == 0
        cluster.start(name)
    for name in cluster.names:
        until(f"{name} to run the round", lambda: cluster.status(name, "vote"))
    cluster.skip(3700)
    until("the board to stop", lambda: cluster.status("n0", "vote").get("stalled"))
    for name in cluster.names[: cluster.servers]:
        cluster.ok("give-up", name, "--round", round, "--reason", "Too many journals are lost.")
    try:
        said = cluster.run("finish", cwd="vote", timeout=45)
    except subprocess.TimeoutExpired:
        said = None
    assert said is None or "given up" in said.text, said
    promise(said, "every operator has given up, and `finish` goes on waiting")

    assert said.code == 4, said
    for command in (["status"], ["status", "--watch"], ["verify", "--follow", "--manifest", "manifest.json"]):
        said = cluster.run(*command, cwd="vote", timeout=120)
        assert said.code == 4 and "The round is given up" in said.text, said
    # It is no ending, so nothing is destroyed on it.
    for more in ([], ["--remove"]):
        assert cluster.run("retire", "n0", "--round", round, *more, say="yes\n").code != 0
    cluster.run("forget", cwd="vote", say="yes\n")
    assert (cluster.dir / "vote/issuer.secret").exists()

    cluster.skip(25 * 3600)
    until("the notices to lapse", lambda: "given up" not in cluster.run("status", cwd="vote").text)
