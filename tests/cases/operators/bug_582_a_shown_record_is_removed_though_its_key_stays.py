"""Two of four servers keep no record, so the board never retires a vote's key. A body shows the record, and removes the vote."""

from rig import promise, until, within
from rig.life import Life

with Life() as cluster:
    for name in "n2", "n3":
        cluster.stop(name)
        settings = cluster.dir / name / "node.toml"
        lines = [line for line in settings.read_text().splitlines() if not line.startswith("verify")]
        settings.write_text("\n".join(["verify = false", *lines]))
        cluster.start(name)
    round, links = cluster.open_round("annual", members=3)
    register, blobs = cluster.register("annual"), cluster.dir / "n0/rounds" / round / "data/blobs"
    cluster.cast("annual", links.values())
    cluster.close("annual")
    cluster.ok("finish", cwd="annual")
    until("n0's copy", lambda: cluster.status("n0", "annual").get("mirror") == {"state": "verified"})

    def is_gone():
        return not cluster.status("n0", "annual") and not any(blobs.glob("*"))

    cluster.ok("retire", "n0", "--round", round, "--unfinished", "--remove")
    promise("removed once it ends" in cluster.ok("rounds", "n0").out and not is_gone(), "the removal did not wait")
    cluster.ok("retire", "n0", "--round", round, "--record", "annual/record", "--remove")
    promise(within(30, is_gone), "the node still holds or serves the record")
    cluster.stop("n0")
    cluster.start("n0")

    # The board now needs n0 for its quorum.
    cluster.later("autumn", "annual", open="in 1h", cutoff="in 3h")
    cluster.approve(later := cluster.propose("autumn"))
    cluster.stop("n4")
    cluster.await_standing(register, later, "open")
    cluster.cast("autumn", links.values())
    assert cluster.standing(register, round) == "sealed"
    promise(is_gone() and not cluster.stops("n0"), "the removed round came back, or stopped its register")
