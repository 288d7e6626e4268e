"""P53: "a damaged block ... The node stops or mends itself, and deletes nothing."

Two votes end on one register. The other bodies then switch their nodes off, and one body goes on serving the records.
One bit of an early block of the FIRST vote flips on its disk, and the node is restarted.
"""

from rig import CONTROL, promises, until, within
from rig.eleven import Eleven

with Eleven() as cluster:
    first, links = cluster.hold("spring")
    cluster.await_retirement(first)
    cluster.later("autumn", "spring", open="in 65m", cutoff="in 3h")
    second = cluster.propose("autumn")
    cluster.approve(second)
    file = cluster.blocks_file("n0", "spring")
    cluster.skip(70 * 60)
    cluster.await_opening("autumn")
    cluster.cast("autumn", list(links.values())[:5])
    cluster.close("autumn", 4 * 3600)
    cluster.await_retirement(second)
    until("n0's verdict", (cluster.dir / "n0/rounds" / second / "data/verdict.json").exists)
    result = cluster.get("n0", cluster.path("autumn") + "/v1/result")
    assert result

    cluster.stop_all()
    before = file.read_bytes()
    at = len(before) // 10

    def flip():
        with open(file, "r+b") as blocks:
            blocks.seek(at)
            blocks.write(bytes([before[at] ^ 1]))

    if not CONTROL:
        flip()
    cluster.start("n0")
    served = within(15, lambda: cluster.get("n0", cluster.path("autumn") + "/v1/result"))
    cluster.stop("n0")
    print(cluster.log("n0")[-1200:])

    # The last tenth of the file is sound, and is of the second vote alone.
    tail = before[-len(before) // 10 :]
    is_kept = any(tail in it.read_bytes() for it in (cluster.dir / "n0").rglob("*") if it.is_file())
    print(f"the file of blocks had {len(before)} bytes, and has {file.stat().st_size}")
    promises(
        (is_kept, f"one flipped bit made the node delete {len(before) - file.stat().st_size} of {len(before)} bytes of blocks, with no copy"),
        (is_kept or served == result, "the second vote, none of whose blocks was damaged, is gone from the node for good"),
    )
