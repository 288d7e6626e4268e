"""The officer has put `forget` off until the vote is over. By the guide its first run destroys the letters, and its second the desk."""

from rig import promise
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.ok("finish", cwd="annual")
    cluster.await_retirement(first)
    folder = cluster.dir / "annual"
    print(cluster.ok("forget", cwd="annual", say="yes\n"))
    assert not (folder / "letters.secret").exists()
    said = cluster.run("issuer", "reissue", "4", cwd="annual")
    promise(said.code == 0, f"the first run has destroyed the desk: {said}")
    print(cluster.ok("forget", cwd="annual", say="yes\n"))
    promise(not (folder / "desk.sqlite").exists(), "the second run keeps the desk")
