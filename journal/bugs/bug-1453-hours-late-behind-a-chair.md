# Bug 1453: a vote that opened seconds late closed hours late

2027-01-10. In force. Fixed. [Bug 1503](bug-1503-behind-an-aborted-vote.md) has since made this the rule behind every round, with steps that grow.

**Found** by a tester of the core. An election of two minutes was due 9 s before a chair closed the vote before it. Its cutoff moved by four hours.

**Cause.** Servers took the open round's cutoff for the time of the opening, and a consent cannot be taken back. For a chair's vote that is only the latest end.

**Fix.** Behind a chair's vote whose cutoff is over two minutes off, the close follows the clock in tenths of the waiting round's window. All servers round down to the same step.
Growing steps would need fewer extensions, but would overshoot by a part of the wait, which may be many windows.

**Cost.** One extension for each step of the wait, and the round may lose up to a tenth of its window. **Tests.** The case of this number, and `a_round_behind_a_vote_that_its_chair_closes_early_…`.
