"""A node has a round of 0.3.0, a meeting on a register that has a successor, a finished vote and a live one.

Each kind of its files is damaged in turn, and mended as operator.md says. At last its whole disk is lost. Each time it
must get ready, and serve every record as its peers do.
"""

import io
import shutil
import tarfile

from rig import promise, until, within
from rig.life import Life
from rig.operator import Bodies, Old


class Everything(Old, Life):
    pass


with Everything() as cluster:
    cluster.hold("old", more="")
    cluster.upgrade()
    (old,) = (it.name for it in (cluster.dir / "n0/rounds").iterdir())
    cluster.ok("fetch", "record", "--url", cluster.urls["n1"], "--round", old)
    for name in cluster.names:
        cluster.ok("retire", name, "--round", old, "--record", "record")
    cluster.skip(0)

    _, links = cluster.open_meeting("congress", members=3)
    motion = Life.hold(cluster, "congress", "Motion", links)
    cluster.ok("chair", "result", cwd="congress/chair")
    cluster.await_retirement(motion)
    for name in "n0", "n1", "n2":
        cluster.ok("end-series", name, say="yes\n")
    until("the series to end", lambda: not list(cluster.dir.glob("n?/registers/*/secrets/*")))

    autumn = cluster.change_bodies("autumn", "congress")
    cluster.stop("n3")
    cluster.names = list(cluster.running)
    cluster.skip(4400)
    until("a ballot", lambda: cluster.vote("autumn", links["1"], "--round", autumn).code == 0)
    cluster.close("autumn", 5.1 * 3600)
    cluster.await_retirement(autumn)
    Bodies.later(cluster, "winter", "autumn", "federation-2", open="in 6h", cutoff="in 7h")
    winter = cluster.propose("winter")
    cluster.approve(winter)
    cluster.skip(6.1 * 3600)
    until("a ballot", lambda: cluster.vote("winter", links["1"], "--round", winter).code == 0)

    def record(name, vote):
        """Its files, but for those with signatures, of which each node has its own choice."""
        archive = cluster.get(name, cluster.path(vote) + "/v1/record.tar")
        with tarfile.open(fileobj=io.BytesIO(archive or bytes(1024))) as tar:
            return {it.name: tar.extractfile(it).read() for it in tar if "/index/" not in it.name and "/board" not in it.name}

    votes = ["old", "congress/chair/votes/1", "autumn"]
    records = {vote: until("a peer's record", lambda vote=vote: record("n1", vote)) for vote in votes}

    def check(what):
        promise(within(120, lambda: cluster.get("n0", "/readyz")), f"after {what}: {cluster.ask('n0', '/readyz')}")
        for vote, files in records.items():
            promise(within(120, lambda vote=vote, files=files: record("n0", vote) == files), f"after {what}, {vote} is not served whole")

    def damage(kind):
        paths = list(node.glob(kind))
        assert paths, kind
        for path in paths:
            content = path.read_bytes()
            path.write_bytes(bytes([content[0] ^ 0xFF]) + content[1:])

    node = cluster.dir / "n0"
    fetched = ["rounds/*/data", "rounds/*/manifest.json", "registers/*/data", "registers/*/register.json", "r*/*/roll.bin"]
    for kind in [*fetched, "node.toml", "federation.json", "public.json"]:
        cluster.stop("n0")
        paths = list(node.glob(kind))
        assert paths, kind
        for path in paths:
            if path.is_dir():
                shutil.rmtree(path)
            elif kind in fetched:
                path.unlink()
            else:
                path.write_bytes(b"=" + path.read_bytes()[1:])
                assert cluster.restore("n0", winter).code == 0
        cluster.start("n0")
        check(f"the loss of {kind}")

    # The node mends these with no help.
    cluster.stop("n0")
    caches = ["registers/*/data/chains/*", "peers-keys.json", "rounds/*/data/*.json"]
    for kind in "r*/*/proposal.json", "r*/*/roll.*", "registers/*/acts/*", "lines/*", *caches:
        damage(kind)
    cluster.start("n0")
    check("damage to what it can fetch or make again")

    for kind in "secrets/signing.key", "rounds/*/secrets/round.secret":
        cluster.stop("n0")
        damage(kind)
        assert cluster.restore("n0", winter).code == 0
        cluster.start("n0")
        check(f"damage to {kind}")

    cluster.lose_disk("n0", winter)
    check("a restore")
    cluster.close("winter", 7.1 * 3600)
    promise(within(60, lambda: record("n0", "winter")), "the node does not serve the vote that was live")
