# Bug 152: past four silent servers, a ballot waits up to 16 s for the fifth

2027-01-06. In force. Open.

**How it showed.** A test once required the page to ask a fifth server 1.5 s after Cast, and to cancel a request after 15 s. It was changed to 16.5 s and 30 s along with the page. A reviewer of the tests found that.

**Why it stays.** The old timing was measured, and is worse. Each further request costs an overloaded server a handshake, so a backlog drained at 448 ballots a second where 560 were needed
([the end of a backlog](the-end-of-a-backlog.md)). A page cannot tell four dead servers from four that are overloaded. Within three faults, one of the first four answers.

**Test.** `known_issue_152` in `web/test/unit/timing.test.ts` keeps the old limit. The test before it pins the present times exactly.
