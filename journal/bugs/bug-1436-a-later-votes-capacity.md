# Bug 1436: a later vote's capacity

2027-01-10. In force. Fixed.

**Who found it.** The benchmarks of the ports.

**How it showed.** Every member of a later vote took five connections or more, and once presuming was deleted so did every member of a first. A server's capacity was down to two fifths of the benchmarks' figure.

**Cause.** The page asked T + 1 servers which round is open.

**Fix.** [One server proves what T + 1 say](../one-server-proves-the-opening.md), and encloses the manifest and the key. A member of either vote makes one connection and three requests.

**Cost.** Each server signs up to 180 assurances a second while members come.

**Tests.** In `web/test/browser/generator.test.ts`, a member who wins a single handshake has a receipt, and the bounds on connections are those of 0.6.0's first vote. `large.test.ts` has a later vote.

**Left.** A page that follows a meeting or waits for an opening holds T + 1 requests, so that no liar can delay a vote.
