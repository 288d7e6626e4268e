# Bug 724: between two votes, a reminder said that voting is over

2027-01-09. In force.

**How it showed.** A tester of [the rule for which vote is meant](../one-rule-for-which-vote-is-meant.md) sent a reminder after one vote had ended, and before the next opened.

**Cause.** A reminder means the vote that opened last, and could not be told otherwise.

**Fix.** It names both votes, sends nothing, and gives the `--round` for the coming one. We did not simply take that one: a reminder that is run a minute after a close would then reach every member, about another vote.

**Cost.** None.

**Tests.** The case `bug_724_*`.
