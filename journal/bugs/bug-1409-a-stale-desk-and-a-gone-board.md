# Bug 1409: a stale desk and a board that is gone

2027-01-10. In force. Fixed in part.

**Found** by a reader of the code and the journal. With the old nodes gone, a stale copy that took over on a successor could send codes to replaced addresses.

**Cause.** Nothing but the old board knows the desk's writes to it.

**Fix.** Such a copy sends nothing until a list is imported and confirmed. It now also reads [the notes](../notes-of-writes.md) of whichever old servers still answer. One is enough to hold a member's code back, whatever list is confirmed. And one old server that has a write which the signing copy lacks now makes that copy stale, where it took T + 1.

**Cost.** A lying old server can force one take-over, and hold back the codes of members whom lost writes really named.

**Tests.** Two cases `bug_1409_*` hold. `bug_1409_a_take_over_with_every_old_node_gone…` is expected to fail.

**Left.** With no old server left, a yes to an old list still sends a code astray. We weighed posting the old notes again on the successor. That takes a block for each, and there may be a million. The cure is a digest of the notes in the successor's signed file, with the notes beside its list of changes, which is a new protocol version.
