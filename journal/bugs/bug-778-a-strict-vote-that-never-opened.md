# Bug 778: T absent servers voided a strict vote

2027-01-09. In force.

**How it showed.** A tester of the core kept T servers down from the proposal until just after the cutoff, under `strict_secrecy`. The round never opened, and aborted with no ballots. 0.4.0 counted them once the servers were back.

**Cause.** Our fix of [bug 591](bug-591-too-few-to-confirm.md). It opened no strict round until enough servers to confirm its mix had approved it. We had recorded that as a delay, and missed that it lets a minority abort a vote.

**Fix.** The rule is deleted. It assumed that only a server which has approved can confirm. Since bug 690 every server of the board does, and we had not gone back to see that the first fix was no longer needed.

**Tests.** `a_strict_round_opens_with_the_approvals_of_six_servers` and its twin for a call replace three tests that pinned the rule. The cases `tests/cases/meetings/bug_591_…` are unchanged and show that such a vote still ends. `tests/cases/operators/bug_778_…` are the tester's.

**Cost.** If T servers never join the board, a strict vote takes ballots and then waits for them, as in 0.4.0. That is the stated price of `strict_secrecy`.

**What came back.** A tester of this fix had T bodies remove a first vote and its register. They then run no board, and `approve` refuses them, so the vote never ends, as in 0.4.0. We keep the fix, since servers that are down are the likelier case. A body can now [approve the register again](bug-591-too-few-to-confirm.md).
