# Bug 152: past four silent servers, a ballot waits up to 16 s for the fifth

2027-01-06. Replaced by [what-a-page-knows](../what-a-page-knows.md). Fixed: the page follows [the clients' one policy](../../docs/spec-clients.md), and asks a fifth server within 1.3 s of Cast if its last look-up was quick.

**How it showed.** A test once required the page to ask a fifth server 1.5 s after Cast, and to cancel a request after 15 s. It was changed to 16.5 s and 30 s along with the page. A reviewer of the tests found that.

**Why it stays.** The old timing was measured, and is worse. Each further request costs an overloaded server a handshake, so a backlog drained at 448 ballots a second where 560 were needed
([the end of a backlog](../the-end-of-a-backlog.md)). A page cannot tell four dead servers from four that are overloaded. Within three faults, one of the first four answers.

**Test.** "with no answer there is no outcome, and a fifth server is asked within 1.5 s", in `web/test/unit/timing.test.ts`, has the old limit again.
