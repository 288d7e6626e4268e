# Bug 124: one liar had a fast device sign before the opening

2027-01-06. Replaced by [what-a-page-knows](../what-a-page-knows.md). Fixed: the page now signs nothing without the proof, whatever its clock shows. What is called open below was so then.

**How it showed.** A device was an hour fast, 20 minutes before the opening. Its first server said "open", with that same time. The page signed, and the liar kept the ballot and cast it after the
opening. The answers were the member's own, but could no longer be changed. A tester of the clients found it, beside [bug 114](bug-114-signing-before-the-opening.md).

**The cause.** One server's word was enough if it bore out the device's clock.

**The fix.** A node's "open" comes with a final block from after the opening, which the page checks. If servers have answered and none has proved it, Cast makes a full look-up first.

**Tests.** "a liar who bears out a fast device gets nothing signed before the opening" in `web/test/browser/beliefs.test.ts` failed before the fix. The test after it checks a real node's proof.

**The cost.** A new field in the answer to a look-up, of about 1.4 KB, and a quorum's signatures for the page to check. A liar can make its members ask T + 1 servers at Cast.

**Too few servers.** If that full look-up settled nothing, the page still signed. It now goes on asking, as patiently as it sends a ballot, until one server proves the opening, T + 1 say the same,
or its clock shows the last minute. The ballot then follows on the connection that answered. "a fast device that reaches one honest server signs nothing before the opening" failed before that.
A liar can so cost its members one more round trip in an overload. Until an honest server answers, the page shows only that it is asking, and has no ballot to send again on a later visit.

**What stays open.** A fast device signs early if no server has answered a look-up, or if its clock shows the vote's last minute or later. The three tests of "a fast device that shows a time…" in the same file now require that it does not.

We tried the same wait for a page that has had no answer. It then signs nothing early, but every member whom an overload keeps out waits too. In Chromium the one connection that got through carried
a look-up before the ballot, and a further one was opened, so "in an overload, both make a new connection for the ballot" in `generator.test.ts` failed. That round trip falls on those who are nearest to
missing the cutoff, and a member who is offline would have no ballot kept. No other fix is possible: a page that has heard nothing sees the same before the opening as in an overload, so it must sign in both or wait in both.
An early ballot has the member's own answers, and a lost one is the worse.
