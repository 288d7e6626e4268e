# Bug 1601: a crowd that waited for the opening stopped the vote

2027-01-10. In force. Fixed in part.

**Who found it.** The run of 2.4 million browsers on separate servers.

**How it showed.** Members cast 5,000 ballots a second from the opening, and thought for 30 s, so 150,000 pages were loaded in the 30 s before it. One server took 4,600 to 7,000 connections a second, with its table full and 85,000 to 110,000 packets a second each way.
The board stopped with 115 ballots, and was still there 131 s after the opening. 0.6.0 counts all of them.

**Cause.** A page that waits for an opening holds a request at each of T + 1 servers, and calls again when it is turned out of a table. 0.6.0's page waited out the last minute by its own clock, and that went when [presuming was deleted](bug-1304-the-page-presumed.md).
The lab hid it, since its pages took a 404 and went on. When they were made to wait as real ones do, a small run showed 5.0 connections a member. We took that for a fault of the workload, and moved its members behind the opening.

**Fix.** On a roll of over 100,000, a page that is loaded in the last minute before the round for which it was built says when that opens, and asks nothing. It shows no ballot, so it presumes nothing.
It comes back a second after the opening, plus a random part of a millisecond for each 40 members, at most a minute and a tenth of the window. It then takes the usual path, with one connection.

**Cost.** Such a member of 2.4 million sees the ballot up to 61 s after the opening, and hears as late of a vote that was called off. The bound of 100,000 and the spread are estimates. A rehearsal of 309 ballots on a roll of 100,001, half of them early, had 1.05 connections a member and a p99 of 2.6 s. **The large run has not been played with the fix.**

**Tests.** `web/test/browser/crowd.test.ts` and `web/test/unit/early.test.ts`.

**Left.** A page that comes earlier, or waits for a later vote, holds T + 1 requests, as in 0.6.0. It could rest until the date that the agenda gives. Nor do we know why the board did not recover.

Expected to fail: `known_issue_1601`.
