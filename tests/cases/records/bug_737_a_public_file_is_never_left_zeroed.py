"""A vote becomes a meeting, so its manifest must go. A second name for the file shows what a kill just before that would leave."""

from rig import promise
from rig.life import MEETING, Life

with Life() as cluster:
    cluster.new("congress", members=4, open="in 30m")
    cluster.propose("congress")
    twin = cluster.dir / "twin"
    twin.hardlink_to(cluster.dir / "congress/manifest.json")
    whole = twin.read_bytes()
    (cluster.dir / "congress/round.toml").write_text(MEETING.format(open="in 40m", more="", series=""))
    cluster.propose_series("congress")
    assert not (cluster.dir / "congress/manifest.json").exists()
    promise(twin.read_bytes() == whole, "the file was overwritten before it was removed")
