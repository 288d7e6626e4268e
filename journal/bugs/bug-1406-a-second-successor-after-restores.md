# Bug 1406: old nodes that were all restored signed a second successor

2027-01-10. In force. Open.

**Found** by a tester of changes of bodies, and shown by a tester of suspected losses. After all bodies were replaced, the old nodes were restored, and an organiser's backup proposed other bodies. One code voted on both registers, and a revoked code counted.

**Cause.** A node's signature is only in its lineage, which went with its disk.

**What was weighed.** None of it was built.

- *Ask the peers before signing.* `hand-over` does: it fetches the lineage from every node that it can name, and one that remembers is enough. Here none does.
- *Refuse until a quorum of them has answered.* They all would, and truly, that they know of nothing. It would only stop `hand-over` on stopped nodes.
- *Keep the signature in the backup.* The backup that is restored was made before it. A new one at each signature helps only an operator who remembers the change, and so would say no anyway.

The organiser's copy, the issuer's and every old node are all from before the first successor. So their state is exactly that of a line with none, in which they must sign. Only a person who remembers can tell the two apart, and `hand-over` asks that person.

**Test.** `tests/known-issues/bug_1406_*`, as an expected failure.
