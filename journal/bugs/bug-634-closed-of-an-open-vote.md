# Bug 634: the chair and the projector said "closed" of an open vote

2027-01-09. In force.

A tester of a round's life extended a vote after the chair's close, and `chair close` called it closed. A tester of the members' pages stopped the board, and the projector said "Closed. Counting". Later ballots got in both times.

**The cause.** The command took the refusal `already-done` for the state of the vote. The projector went by its clock.

**The fix.** Whatever the board answers to a close, the command then reads the close in force from T + 1 servers, and reports that. It fails if an extension keeps the vote open.
The projector says "Closed" only of a sealed vote. Until then it says that it waits, or that the servers have stopped.

**The tests.** `tests/cases/meetings/bug_634_*`.

**The cost.** A close makes two more rounds of requests. A silent node can delay its answer by some seconds, though not the close itself.
