# Bug 740: the ballot page offered a candidate who had withdrawn

2027-01-09. In force. Fixed in part.

This was known since withdrawals were built. The page is a fixed file, so a member could spend their vote on someone who no longer stood.

**The fix.** The look-up that every page makes now lists the withdrawals on that member's ballot. The page strikes those names out, and takes no new choice of them. It never changes an answer, so the review names any that were chosen before.
It takes T + 1 servers' word, or one liar could strike out a rival.

**The second fix.** A liar who was asked first could still hide a withdrawal. But the page hears T + 1 servers on the opening before it shows a ballot, so that answer now has `withdrawn_in`: the constituencies with a withdrawal. It is absent if there are none, and old readers pass over it.
If any server names the member's, the page makes a look-up that needs T + 1. The ballot is shown meanwhile, and the names are struck out when the answers come.

**Designs that we dropped.**

- *Asking T + 1 servers always* costs every member three more connections.
- *The candidates themselves in the opening.* Their number has no small bound, and every page reads that answer.
- *A count for the whole round.* One withdrawal would cost the members of all constituencies three connections.
- *Holding the ballot back for that look-up.* A liar could hint and fall silent, and take 5 s from a member at the close.

**What stays.** A page hears of a withdrawal only when it next asks. One that has heard T + 1 servers takes no further hint, or a liar could make it ask without end. So a liar can hide one that comes after the page was loaded. A node of 0.4.0 tells of none.

**The tests.** "A candidate has withdrawn only if T+1 servers say so" and "one server's hint" in `servers.test.ts`, "a candidate who withdraws" in `following.test.ts`, and `withdrawal.test.ts`, in Chromium on real nodes.

The browser test first failed with the fix in place. Cargo had kept the old pages in a build folder that was copied from another checkout.

**The cost.** A member with such a candidate on their ballot asks T more servers, once. A liar among the T + 1 can make any member do so, where before it had to be the first.

**Still open on 2027-01-10.** A lying server can hide a withdrawal from a page whose ballot is already open. **No test shows it.** It has not been reproduced.
