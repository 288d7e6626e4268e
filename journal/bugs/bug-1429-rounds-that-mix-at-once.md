# Bug 1429: rounds that mixed at once exceeded a node's memory

2027-01-10. In force. Fixed.

**How it showed.** It was a known issue, and a tester of overload measured it. With `memory_mib = 424`, `preflight` passed each of two rounds at 422 MiB, and servers held 427 to 482.

**Cause.** Each round ran its own jobs, and `preflight` looked at one round at a time.

**Fix.** All heavy jobs of a process, and the checks of its own verifier, enter one room (`server/job_room.rs`). A job waits unless it fits in three eighths of the budget, or no other round has one running. `preflight` adds up all else that the approved rounds need, if their times allow them to mix at once.

| option | why not |
|---|---|
| One permit for each lane, whatever the size | A meeting's vote of 300 would wait behind each job of a national one |
| A plain semaphore of bytes | A round by itself could wait for a bad estimate, and get slower than it was |
| The oldest seal first | Servers may see the rounds in different states. Taking jobs in their order starves nobody |
| Only add them up in `preflight` | It would ask for twice the memory, and protect no node whose operator had not run it |

**Cost.** None for one round. Two that do not fit together take turns, and may then use fewer cores. The tester's two rounds now peak at 381 MiB, and end 46 s after the close with every promise kept. `preflight` asks 563 MiB for them, since it allows for full caches in both.

**Tests.** `rounds_that_do_not_fit_together_take_turns_and_one_alone_never_waits`, and `rounds_that_can_mix_at_once_are_added_up_but_for_their_jobs`. The tester's case is in `tests/cases/timed`. It no longer requires that `preflight` pass. It holds each node to its 424 MiB as before, and also to the figure that `preflight` gives. My first version waived the 424 once `preflight` had failed, and an independent reader saw that the bug itself would then have passed.

**Left.** Each round still has its own caches of blobs and receipts. Three rounds at once were not played. A round that waits for room looks slow to its peers, who may repeat its work.
