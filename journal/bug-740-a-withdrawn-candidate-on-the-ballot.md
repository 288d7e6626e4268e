# Bug 740: the ballot page offered a candidate who had withdrawn

2027-01-09. In force.

This was known since withdrawals were built. The page is a fixed file, so a member could spend their vote on someone who no longer stood.

**The fix.** The look-up that every page makes now lists the withdrawals on that member's ballot. The page strikes those names out, and takes no new choice of them. It never changes an answer, so the review names any that were chosen before.
It takes T + 1 servers' word, or one liar could strike out a rival.

**What stays.** A liar who is asked first can still hide a withdrawal, and so can a node of 0.4.0. Asking T + 1 servers always would cost every member three more connections. That is `known_issue_740`.

**The tests.** "A candidate has withdrawn only if T+1 servers say so" in `servers.test.ts`, and "a candidate who withdraws" in `following.test.ts`.

**The cost.** A member with such a candidate on their ballot asks T more servers, once.
