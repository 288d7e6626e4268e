# Bug 1406: old nodes that were all restored signed a second successor

2027-01-10. In force. Open.

**Found** by a tester of changes of bodies, and shown by a tester of suspected losses. After all bodies were replaced, the old nodes were restored, and an organiser's backup proposed other bodies. One code voted on both registers, and a revoked code counted.

**Cause.** A node's signature is only in its lineage, which went with its disk.

**What was weighed.** None of it was built.

- *Ask the peers before signing.* `hand-over` does: it fetches the lineage from every node that it can name, and one that remembers is enough. Here none does.
- *Refuse until a quorum of them has answered.* They all would, and truly, that they know of nothing. It would only stop `hand-over` on stopped nodes.
- *Keep the signature in the backup.* The backup that is restored was made before it. A new one at each signature helps only an operator who remembers the change, and so would say no anyway.

The organiser's copy, the issuer's and every old node are all from before the first successor. So their state is exactly that of a line with none, in which they must sign. Only a person who remembers can tell the two apart, and `hand-over` asks that person.

**Looked at again, with bugs 864 and 1565.** Both were mended by what an old node still has on its disk. Here each of the signers has lost that.

**No fix is possible,** in any format. Take two histories. In one, the line never had a successor, and its nodes were restored. In the other it had one among strangers, and then the same restores. The organiser's backup, the desk's and the old nodes' disks are the same in both, byte for byte, and none holds an address of the strangers. In the first the nodes must be able to sign, or a lost board could never be replaced. So they sign in the second. One party that remembers is enough: any node that stayed or was not restored, or a folder that was used since.

**Test.** `tests/known-issues/bug_1406_*`, as an expected failure.
