# Bug 124: one liar had a fast device sign before the opening

2027-01-06. In force. Fixed, but for a fast device that reaches no server.

**How it showed.** A device was an hour fast, 20 minutes before the opening. Its first server said "open", with that same time. The page signed, and the liar kept the ballot and cast it after the
opening. The answers were the member's own, but could no longer be changed. A tester of the clients found it, beside [bug 114](bug-114-signing-before-the-opening.md).

**The cause.** One server's word was enough if it bore out the device's clock.

**The fix.** A node's "open" comes with a final block from after the opening, which the page checks. If servers have answered and none has proved it, Cast makes a full look-up first.

**Tests.** "a liar who bears out a fast device gets nothing signed before the opening" in `web/test/browser/beliefs.test.ts` failed before the fix. The test after it checks a real node's proof.

**The cost.** A new field in the answer to a look-up, of about 1.4 KB, and a quorum's signatures for the page to check. A liar can make its members ask T + 1 servers at Cast.

**What stays open.** A fast device signs early if it reaches too few servers to learn the time, or if its clock shows the vote's last minute. The page cannot tell that from an overload or from the
real cutoff, where waiting would lose the ballot, and that is the worse. `known_issue_124` in the same file shows it.
