# Bug 1565: a successor that ran and was removed passed for one that never ran

2027-01-10. In force. Fixed.

**Found** by a tester of the fixes to changes of bodies. The bodies removed a successor within its term, and kept the register before it. A proposal from an old copy of the desk then passed over that successor. A revoked code voted, the stale copy was in charge, and a vote got a second result. Release 0.6.0 does the same.

**Cause.** A removal deleted the register's file and its log `known`. From those a node says that the register has run, and judges a successor. So `is_stillborn` took "no node says that it has run" for "it never ran", and no node objected. A first register that was removed lost its revocations in the same way.

**Fix.** A register that has made a block keeps `known` when it is removed, and its file moves to `past-register.json`. The node goes on serving that knowledge, and vets each successor by it. So the removed register is the next parent, its changes are on the list, and a node refuses a successor that passes over it.

| option | why not |
|---|---|
| A mark that it ran, as we first planned | It stops the passing over. But the next list would come from the stale desk alone, without the revocation |
| Keep `register.json` under its name | Every reader of a register's file would have to learn that it may be removed. One would fetch its parent again |
| Write a summary at the removal | A removal must work on a full disk, and a move needs no room |
| Have `is_stillborn` wait for answers | The nodes that must sign now refuse by themselves, and `propose` must work while they are off |

Its unfinished rounds no longer count, as before the fix. Otherwise a removal in mid-vote would keep that node from ever signing.

**Cost.** A removed register keeps its file and a log of its changes to the roll, both of which are public. `propose` refuses a folder whose round was there, unless it is given `--new-register`, since no board can say how that round ended. The nodes then go by [their own marks](bug-864-a-backup-held-a-vote-again.md).

**Tests.** The tester's two cases, in `tests/cases/change-of-bodies`.

**Limits.** What release 0.6.0 has removed is gone. A node that is restored after the removal has forgotten it too, which is [bug 1406](bug-1406-a-second-successor-after-restores.md) if all are.
