"""In a meeting, T + 1 servers lose their disks in turn. Each operator only restores the identity, and waits until every node is ready."""

from rig import promise, until, within
from rig.life import Life

with Life() as cluster:
    series, _ = cluster.open_meeting("congress", members=3)
    for name in cluster.server_names[-2:]:
        cluster.lose_disk(name)
        until("every node to be ready", lambda: all(cluster.get(other, "/readyz") for other in cluster.names))
        promise((cluster.dir / name / "series" / series / "approved").exists(), f"{name} is ready, and out of its meeting")
        said = cluster.run("preflight", name).out
        promise(f"series   {series[:12]}  approved" in said and "FAIL" not in said, f"preflight does not agree with /readyz: {said}")
    round = cluster.call("congress", "Motion 1")
    has_opened = within(30, lambda: cluster.standing(cluster.register("congress"), round) == "open")
    promise(has_opened, "every node is ready, no two were ever down together, and the chair's vote never opens")
