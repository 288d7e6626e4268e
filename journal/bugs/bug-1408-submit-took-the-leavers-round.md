# Bug 1408: `submit` took the old round from bodies that had left

2027-01-10. In force. Fixed.

**Found** when CI failed on it. A wait was added to the test, and a tester of suspected losses then showed it in 12 to 19 of 40 tries: a member was told "called off" while the successor's vote was open.

**Cause.** Any T + 1 servers that agree were believed, also on there being no successor. Leavers may never hear of one.

**Fix.** Before it guesses a round on a register where none can take ballots, a client asks every node for the lineage. That proves itself, so one node is enough, and a liar can invent nothing. The wait is out of the test.

**Cost.** On such a register only, `submit` waits for its slowest node.

**Tests.** `tests/cases/timed/bug_1408_*`, and `crates/cli/tests/guides/successors.rs`.

**A round that was given up.** It stands as open for good, so the client did not look for a successor. That had been found only by reading. With all bodies replaced, ten of ten ballots then went to the old vote, and got no answer.

A node's status now says that it has signed the roll over, which it knows before any successor starts. A client asks for the lineage if any of the T + 1 servers that it goes by says so. All but T servers have signed, so one of those has. If that one lies, the ballot goes to a board that takes none, and the member is told that there is no receipt.

The case then showed a second fault. A client looked for the successor at the old nodes' addresses, so with none staying it said "try again later" for good. It now takes the addresses from the lineage.

Asking every node at every `submit` would need no such word, but one dead node would then slow every member. **Test.** `tests/cases/timed/bug_1408_submit_takes_no_round_that_the_leavers_gave_up`.
