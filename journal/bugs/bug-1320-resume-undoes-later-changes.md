# Bug 1320: `resume` undid later changes, and gave second votes

2027-01-10. In force. Fixed.

**Found** by a tester of the desk, with two nodes of five down. A move, addition or revocation said UNCERTAIN, and the clerk then made the right change, which was confirmed. A later `resume` carried out the first. It also carried out a request that a stale copy had refused, filed an addition's row over an `amend`, and added a person who had been added under another id meanwhile.

**Cause.** A new request dropped an earlier one only for some pairs of kinds. `resume` compared nobody.

**Fix.** A member has at most one request that is not on the board.

- A request that changes the board takes the earlier one's place. That is safe though a server may hold the earlier change, since the board refuses a change that another has overtaken.
- A request that needs no change, such as revoking a revoked member, overtakes nothing. So the store notes when a change is first signed. An unsigned request is dropped, and a signed one makes the new request wait for `resume`.
- A reissue replaces only a reissue: dropping a revocation for it would lose the revocation. `amend` and `import` wait for an unfinished addition.
- Any other change to that member on the board ends the request. A copy that has missed writes drops all its requests when it merges or takes over, and names them, since the other copy may have confirmed something that left no trace on the board.
- `resume` judges a request as new, and a refusal ends it.

We considered carrying the earlier request out first, and then the new one. A mistaken addition would then take a late slot and a revocation to undo, and stand for good if no revocation were left.

**Cost.** One more sync for each command that signs. A clerk must ask again for what a stale copy had begun.

**Tests.** Six cases `bug_1320_*`, and `guides/desk_faults/rows.rs`.

**Left.** A dropped request that was signed may still reach the board, as within minutes of an outage. The desk then has no row for it, and withholds that member's code.
