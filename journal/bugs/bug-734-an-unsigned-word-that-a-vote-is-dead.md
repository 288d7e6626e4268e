# Bug 734: a vote moved to a new register on unsigned word

2027-01-10. In force. Fixed in part.

**How it showed.** A reader of the journal listed it from [the design](../founding-a-register.md). Whoever can answer at T + 1 servers' public addresses, with none of their keys, could tell `approve` that a vote which was held had been withdrawn or aborted.

**Fix.** A node that has itself seen the old round begin now wants signatures: the board's receipt for the withdrawal, or T + 1 servers' on "already done" or on the aborted result. It never believes that such a round is void, or unknown.

**Test.** `tests/cases/operators/bug_734_*`.

**Cost.** If the others have removed an aborted round, an operator must remove it too.

**Limits.** Nothing signed can show that a board has not started, so a node that never ran the round still goes by the servers' answers. An organiser can always propose the same question as another vote, and the operators then see both.

## Marks for paper and withdrawals cross no register

A tester of suspected losses aborted a vote, and held it with new bodies from a new folder. A member with a paper ballot got a receipt, and a withdrawn candidate stood again. `propose` only warned, and of the candidate only if the old board answered.

**The candidate.** `parmix withdraw` now keeps a note in the folder with the roll, which every later vote goes through. A proposal that founds a successor is refused if it has that vote's title and that candidate, unless the old servers show that the vote was held. The remedies are those on one register: take the name out, or give another vote another title. Only the founding is checked, since nothing tells the note when the vote has been held again, and the title may return next year. The test is `bug_734_a_withdrawn_candidate_does_not_stand_again_with_other_bodies`.

**Paper.** The desk could make its marks again in the new round. We weighed that twice, and did not build it. `propose` has the organiser confirm that no earlier paper is counted, so such a mark would take the member's vote away. The member votes twice only if that word is broken, and `finish` takes no more paper than the new round has marks. `tests/known-issues/bug_734_*` shows the receipt.

**What is left** is that, a withdrawal that release 0.6.0 made, and a vote that is held again later than the change of bodies, or under another title. Those get a warning at most.

**The design for the next protocol version.** Votes get [a lasting name](bug-864-a-backup-held-a-vote-again.md). A successor's list then has, for each vote that was aborted or given up, its signed marks and withdrawals. Old nodes vet those as they do changes. A round of that name inherits them as a correction does today, and its earlier papers stay valid.
