# Bug 1386: a step back of the clock made the board panic

2027-01-10. In force. Fixed.

**Found** by a tester of the core, with steps of 30 ms while a node built a block ahead of its turn.

**Cause.** The board measured durations on the time of day, and called one that came out negative endless. Doubling that overflowed.

**Fix.** Every duration and timer of the board, the library's included, is on the monotonic clock. Only the time that the app is told and `blank_until` use the time of day. A saturating product would have stopped the panic, and left each step to end views and mark peers as unheard.

**Cost.** None.

**Tests.** `tasks.rs` in `parmix-board`, and `tests/cases/*/bug_1386_*`.
