# Bug 793: `retire` did not say that an approval still counts

2027-01-09. In force.

**How it showed.** A tester of the second fixes approved a round and removed it. It started all the same, on that approval.

**Cause.** An approval is an entry on the board, and the command said only that the node no longer serves the round.

**Fix.** The command and the guide say that it still counts, and how to call the vote off.

**Test.** `tests/cases/proposals/bug_793_*`.

**Not built.** An act that takes an approval back would race with the last approval, so the command could promise nothing more than it does now. The body counts as one server that is down, and a majority can abort.
