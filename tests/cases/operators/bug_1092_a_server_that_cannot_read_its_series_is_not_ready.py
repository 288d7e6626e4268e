"""A server is put back with the wrong owner on its meeting's `series.json`, and later on its one-time keys. The control leaves both readable."""

from rig import CONTROL, promises, until, within
from rig.life import Life

# Root then obeys the modes of its own files.
OBEYING = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]

with Life() as cluster:
    series, _ = cluster.open_meeting("congress")
    found = []
    for path in cluster.dir / "n0/series" / series / "series.json", cluster.dir / "n0/secrets/box-keys":
        cluster.stop("n0")
        mode = path.stat().st_mode
        path.chmod(mode if CONTROL else 0)
        cluster.start("n0", OBEYING)
        until("its board", lambda: cluster.board(cluster.register("congress"), "n0").get("caught_up") or cluster.stops("n0"))
        is_named = within(15, lambda path=path: path.name.encode() in cluster.ask("n0", "/readyz")[1])
        found.append((bool(is_named) != CONTROL, f"with {path.name} unreadable, /readyz says {cluster.ask('n0', '/readyz')}"))
        path.chmod(mode)
    promises(*found)
