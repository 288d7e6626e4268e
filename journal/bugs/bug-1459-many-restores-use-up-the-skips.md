# Bug 1459: after about 17 restores, a node no longer rejoins a quiet board

2027-01-10. In force. Open.

**Found** by a tester of the core, who restored one server again and again within minutes.

**Cause.** A restored node is silent for a few views, and on a quiet board its peers skip those for it. Each node has 30 skips, and gets one back every 30 minutes. So it waits for about an hour, or for ballots to move the board on, and says only that it is catching up.

**What was weighed, and not built.** The limit is for liars, who can claim a lost journal at will. At one skip a minute, three of them would turn a quiet board 1.6 million times in a register's year. A larger allowance only moves the limit. Nothing shows peers that a restore was real.

**Test.** `tests/known-issues/timed/bug_1459_*`, as an expected failure.
