"""A file manager and a NAS have left a file and a folder in every folder of every node, and the nodes restart in a vote."""

from rig import CONTROL, promise, promises, until, within
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    until("every node to vote", lambda: all(any(cluster.dir.glob(f"{it}/registers/*/journal/board/votes/*")) for it in cluster.names))
    for name in cluster.names:
        cluster.stop(name)
        for folder in [] if CONTROL else [it for it in (cluster.dir / name).rglob("*") if it.is_dir()]:
            (folder / ".DS_Store").write_text("litter")
            (folder / "@eaDir").mkdir()
        cluster.start_port(name)
    said = cluster.vote("vote", links["2"], "--patience", "60")
    promise(said.code == 0, f"no receipt: {said}")
    cluster.close("vote")
    promises(
        (within(90, lambda: not any(cluster.secret(it, round).exists() for it in cluster.names)), "a round secret stays"),
        (not any("starting a new one" in cluster.log(it) for it in cluster.names), "a sound journal was given up"),
    )
