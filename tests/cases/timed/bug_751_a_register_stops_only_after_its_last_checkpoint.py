"""A node's disk takes 15 s to put a live round's checkpoint in its place. Meanwhile the operator removes the register."""

from rig import promise, until
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("vote", members=100)
    register = cluster.register("vote")
    data, trace = cluster.dir / "n4/registers" / register / "data", cluster.dir / "trace"
    renames = "rename,renameat,renameat2"
    paths = [f"--trace-path={it}/chains/checkpoint" for it in (data, data.relative_to(cluster.dir))]
    cluster.stop("n4")
    cluster.start("n4", ["strace", "-f", "--seccomp-bpf", "-o", trace, *paths, f"--trace={renames}", f"--inject={renames}:delay_enter=15s"])
    while "checkpoint" not in trace.read_text():
        cluster.cast("vote", [links.popitem()[1]])
    for id in round, register:
        cluster.ok("retire", "n4", "--round", id, "--remove", "--unfinished")
    ended = until("the checkpoint's end", lambda: [it for it in trace.read_text().splitlines() if "rename" in it and " = " in it])
    promise(" = 0" in ended[0], f"the register let go of its folder while a checkpoint was being written: {ended}")
    until("the removal", lambda: not data.exists())
