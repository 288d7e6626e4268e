# Bug 1383: sound data was deleted because something beside it was damaged

2027-01-10. In force. Fixed in part.

**Found** by testers of the core and of suspected losses.

| damage | what went | now |
|---|---|---|
| one bit in a block | all later blocks: 715,649 of 771,592 bytes | They are copied aside before the file is cut. Only what lies beyond the synced length is dropped. |
| `changes.bin` | the sound roll, since the list travels only behind it | The list is set aside, which makes the register one to fetch. |
| a byte of a request to end a series | the request | Its name is the request, and the node signs it again. |
| `register.json` | an open round's board, by `retire --remove --unfinished` | The command goes by the folder's kind, and not by what parses. |
| one bit in `known` (by reading) | all later changes, so a stopped node would sign a list without them | The node signs nothing until its board has run. The intact records count as backed meanwhile. |

**Cause.** Each place took "cannot read this" for "this was never finished".

**Cost.** The blocks that are set aside take their room until the register is removed. With no room for them the register stays stopped, and deletes nothing.

**Tests.** `a_changed_bit_costs_no_byte`, `a_damaged_log_signs_nothing_and_loses_no_later_change`, and `tests/cases/*/bug_1383_*`.

**The sweep** (`tests/cases/rig/sweep.py`) damages each kind of a server's files in five ways, in mid-vote and after it. It found no further loss, and five other faults, now mended: a damaged signing key was called "not listed", three errors named no file, and an approval with a changed bit was never written again.

**What is left.** A server that loses the mark `approved` of an open round stays ready, and does no work there. Nothing notices a note that is removed from a round's `journal`. The node does not read the copy back: it fetches those blocks again. So with no peer it serves nothing after the damage, though the bytes are there. A `known` that is cut short still looks like a torn one, until the board replays.

**Still open on 2027-01-10.** A node keeps the blocks that follow a damaged one, but does not serve them until a peer supplies them again. **No test shows it.** None has been written yet.
