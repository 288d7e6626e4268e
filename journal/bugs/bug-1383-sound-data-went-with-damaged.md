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

**A lost mark `approved`.** The server stayed ready, and did no work in that round. With three of four such servers, a vote had no result. The approval is also on disk as this server's signed act, which goes when the round is retired. So at each start a sound act and the round's secret now bring the mark back. The test is `bug_1383_a_server_that_loses_the_mark_of_its_approval_still_mixes`.

**What is left.** Nothing notices a note that is removed from a round's `journal`. A `known` that is cut short still looks like a torn one, until the board replays.

The node does not read back the blocks that it has set aside, but fetches them again. So with no peer it serves nothing after the damage, though the bytes are there. This was not tried. The design: each block has a certificate, so once a peer has supplied the damaged one, the copy can be offered to the catching up as one more peer. With no peer at all, the chain has a hole that no reading can close.

**No test shows it.** None has been written yet.
