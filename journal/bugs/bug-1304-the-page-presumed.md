# Bug 1304: on a large roll the page showed a ballot before it had asked

2027-01-10. In force. Fixed. It replaces the presuming of [one-connection-a-member](../one-connection-a-member.md).

**Found** by three testers. With over 2,000 members the page offered a vote that was called off, an old question and a withdrawn candidate, and asked a second device for a ballot that was in.

**Cause.** To save handshakes, it showed the round for which it was built, and asked only at the review.

**Fix.** Presuming is deleted, in the page and in the lab's browsers. Every page hears T + 1 servers first. If any of them speaks of a withdrawal or an end, the ballot waits for T + 1 answers on that too (740).

**Cost.** A member of a first vote took T + 2 connections again, as in a later vote (1436). A tester measured that path at about 280 members a second on one core of ports, where presuming had 700.
One server now [proves the opening](../one-server-proves-the-opening.md), which has won that back.

**Tests.** `web/test/browser/large.test.ts`, and the case of this number.

**Left.** A liar who is a page's first server can hide a withdrawal that comes while the ballot is open, until the page's rest ends.
