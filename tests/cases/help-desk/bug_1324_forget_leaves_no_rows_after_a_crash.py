"""A desk's command dies in a commit, and `resume` and the last `forget` follow. The case keeps desk.sqlite-journal open, to
see what stays in its blocks on the disk. The control has no crash."""

from rig import CONTROL, promise
from rig.console import change, members
from rig.operator import AT_ONCE, Bodies
from rig.stores import crash_in_a_commit

with Bodies() as cluster:
    cluster.open_round("a", members=members(12), more=AT_ONCE)
    change(cluster, "a", "amend", "7", "--set", "address=7 Hidden Lane")
    amend = ["amend", "8", "--set", "address=8 Elm Road"]
    if CONTROL:
        change(cluster, "a", *amend)
    else:
        crash_in_a_commit(cluster, "a", *amend)
    with open(cluster.dir / "a/desk.sqlite-journal", "rb", buffering=0) as blocks:
        assert b"7 Hidden Lane" in blocks.read()
        cluster.ok("issuer", "resume", cwd="a")
        cluster.ok("forget", "--everything", cwd="a", say="yes\n" * 3)
        assert not list((cluster.dir / "a").glob("desk.sqlite*"))
        blocks.seek(0)
        promise(b"7 Hidden Lane" not in blocks.read(), "the journal was deleted and never overwritten, so a member's row outlasts `forget`")
