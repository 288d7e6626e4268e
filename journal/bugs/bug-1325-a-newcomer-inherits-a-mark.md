# Bug 1325: a newcomer inherited the mark for paper of their id's last holder

2027-01-10. In force. Fixed.

**Found** by a tester of the desk, after an abort. In the rerun the newcomer could vote neither with their code nor on paper.

**Cause.** A mark follows an id's pseudonym, and the board cannot tell a newcomer from a member who returns.

**Fix.** `add` looks the id up in the vote that is open, to come or aborted, and refuses it to another person while it has a mark. The first form of this bred [bug 1523](bug-1523-a-paper-voter-returns.md).

**Cost.** One look-up, when an id passes on.

**Tests.** The case `bug_1325_*`.

**Left.** An aborted round that the nodes have removed shows no mark.
