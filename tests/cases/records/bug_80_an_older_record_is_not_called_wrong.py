"""An auditor checks a record whose manifest is of protocol version 2. This program cannot know whether it is right."""

from rig import promise
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote", members=1)
    cluster.cast("vote", links.values())
    cluster.close("vote")
    cluster.ok("fetch", "record", cwd="vote")
    manifest = cluster.dir / "vote/record/manifest.json"
    assert '"version": 5' in manifest.read_text()
    manifest.write_text(manifest.read_text().replace('"version": 5', '"version": 2'))
    said = cluster.run("verify", "record", cwd="vote")
    assert said.code in (1, 3) and "version" in said.text, said
    promise(said.code == 1, "a record of another version is called wrong, and not unverified")

    # Whoever holds a false record can make the same claim. It must pass for nothing.
    assert cluster.run("verify", "record", "--round", round, cwd="vote").code == 3
    assert cluster.run("report", "record", cwd="vote").code == 1
    assert cluster.run("finish", cwd="vote").code == 1
    refused = cluster.run("retire", "n0", "--round", round, "--record", "vote/record", say="yes\n")
    assert refused.code == 1 and "does not show that the round ended" in refused.text, refused
