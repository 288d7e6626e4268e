"""An auditor checks a record whose manifest is of protocol version 2. This program cannot know whether it is right."""

from rig import promise
from rig.cluster import Cluster

with Cluster() as cluster:
    _, links = cluster.open_round("vote", members=1)
    cluster.cast("vote", links.values())
    cluster.close("vote")
    cluster.ok("fetch", "record", cwd="vote")
    manifest = cluster.dir / "vote/record/manifest.json"
    assert '"version": 3' in manifest.read_text()
    manifest.write_text(manifest.read_text().replace('"version": 3', '"version": 2'))
    said = cluster.run("verify", "record", cwd="vote")
    assert said.code in (1, 3) and "version" in said.text, said
    promise(said.code == 1, "a record of another version is called wrong, and not unverified")
