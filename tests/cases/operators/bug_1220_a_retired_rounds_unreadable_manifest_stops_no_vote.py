"""A server is put back with the wrong owner on the manifest of a retired round, while a later vote on the same register is open.
The control leaves it readable."""

from rig import CONTROL, promise, until
from rig.life import Life

# Root then obeys the modes of its own files.
OBEYING = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]

with Life() as cluster:
    first, links = cluster.open_round("annual")
    register = cluster.register("annual")
    cluster.cast("annual", [links["1"]])
    cluster.close("annual")
    cluster.await_standing(register, first, "retired", name="n0")
    cluster.later("second", "annual", open="in 2h", cutoff="in 4h")
    second = cluster.propose("second")
    cluster.approve(second)
    cluster.await_standing(register, second, "approved", name="n0")
    cluster.skip(7300)
    cluster.await_standing(register, second, "open", name="n0")

    cluster.stop("n0")
    if not CONTROL:
        (cluster.dir / "n0/rounds" / first / "manifest.json").chmod(0)
    cluster.start("n0", OBEYING)
    until("its board", lambda: cluster.status("n0", "second").get("caught_up") or cluster.stops("n0"))
    promise(not cluster.stops("n0"), f"the open vote's register has stopped: {cluster.stops('n0')}")
    cluster.cast("second", [links["2"]])
    until("the ballot on that server", lambda: cluster.status("n0", "second").get("inputs") == 1)
    if not CONTROL:
        until("/readyz to name the file", lambda: b"manifest.json" in cluster.ask("n0", "/readyz")[1])
