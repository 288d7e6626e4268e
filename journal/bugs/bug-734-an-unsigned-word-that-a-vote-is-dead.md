# Bug 734: a vote moved to a new register on unsigned word

2027-01-10. In force. Fixed in part.

**How it showed.** A reader of the journal listed it from [the design](../founding-a-register.md). Whoever can answer at T + 1 servers' public addresses, with none of their keys, could tell `approve` that a vote which was held had been withdrawn or aborted.

**Fix.** A node that has itself seen the old round begin now wants signatures: the board's receipt for the withdrawal, or T + 1 servers' on "already done" or on the aborted result. It never believes that such a round is void, or unknown.

**Test.** `tests/cases/operators/bug_734_*`.

**Cost.** If the others have removed an aborted round, an operator must remove it too.

**Limits.** Nothing signed can show that a board has not started, so a node that never ran the round still goes by the servers' answers. An organiser can always propose the same question as another vote, and the operators then see both.

**Still open: marks for paper and withdrawals cross no register (2027-01-10).** A tester of suspected losses aborted a vote and held it with new bodies. A member with a paper ballot got a receipt, and a withdrawn candidate stood again. `propose` warns of both.
The cure is for the successor's list to carry them, which changes signed bytes. Without that, the desk could make its marks again in the new round. But nothing tells it that a vote from a new folder is the same one, and a mark in the wrong vote takes a member's vote away. That was weighed, and not built. `tests/known-issues/bug_734_*` shows it.
