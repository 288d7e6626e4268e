"""Someone reads desk.sqlite with `sqlite3`, and leaves that open in a transaction, as a pager or a viewer does. A command
with a patience of 5 s then changes a row, and a clerk searches. In the control the reader has left."""

import time

from rig import CONTROL, promises
from rig.console import Console, change, in_background, members
from rig.operator import AT_ONCE, Bodies
from rig.stores import hold_open

PATIENCE_S, ENOUGH_S = 5, 75

with Bodies() as cluster:
    cluster.open_round("a", members=members(12), more=AT_ONCE)
    change(cluster, "a", "revoke", "12")
    clerk = Console(cluster).add("clerk")
    clerk.ok("POST", "votes/a/desk/search", {"words": "Member 3"})
    reader = hold_open(cluster.dir / "a/desk.sqlite", "BEGIN; SELECT count(*) FROM members;")
    if CONTROL:
        reader.communicate()

    command = in_background(cluster, "a", "issuer", "reissue", "3", "--patience", str(PATIENCE_S))
    time.sleep(3)
    began = time.monotonic()
    try:
        answer = clerk.ask("POST", "votes/a/desk/search", {"words": "Member 4"}, timeout=ENOUGH_S)
    except TimeoutError:
        answer = None
    print(f"After {time.monotonic() - began:.0f} s the clerk has {answer}")
    time.sleep(max(0, began + 4 * PATIENCE_S - time.monotonic()) if command.poll() is None else 0)
    has_ended = command.poll() is not None
    command.kill()
    words = command.communicate()[0]
    print(f"The command said {words!r}")
    promises(
        (answer is not None, f"a clerk's search had no answer in {ENOUGH_S} s"),
        (has_ended or "desk.sqlite" in words or "Waiting" in words, f"a command with --patience {PATIENCE_S} went on waiting, and said nothing of it"),
    )
