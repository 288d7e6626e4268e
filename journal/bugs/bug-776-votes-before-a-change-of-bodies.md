# Bug 776: after a change of bodies the pages denied the earlier votes

2027-01-09. In force.

A tester of the clients used the new pages for a vote from before the change. They said that no other vote had been held, that a true receipt was none, and that a right record failed the check.

**The cause.** A page knows one register, and took that for the whole life of the letters.

**The fix.** On a successor, all three say that they cannot show or check earlier votes, and give no verdict. `parmix verify` and the earlier register's pages still check them.

**The test.** `tests/cases/change-of-bodies/bug_776_*`.

**The cost.** A successor's checker no longer calls a damaged receipt false, only unchecked. An organiser's own translation needs three more strings.
