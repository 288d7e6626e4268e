# Bug 125: the ballot page stopped sending for good

2027-01-06. In force. Fixed.

**How it showed.** A ballot waited in an outage, while readers crowded the servers. The member pressed "Ask the servers why" five times. After that the page made no request, said that it keeps trying,
and the ballot was never cast. A tester of the clients found it.

**The cause.** The fix of [bug 26](bug-26-compressed-answer.md) passes over a server once five of its answers were broken off. An honest server's answers that timed out counted too.

**The fix.** Only an answer that may be compressed counts. A node lets a page see all its headers, and the page can see that it does, so an honest answer is known to be plain.

**Test.** "an answer that times out with … never counts against its server" in `web/test/unit/request.test.ts` failed before the fix.

**The cost.** None. A proxy must pass on `Access-Control-Expose-Headers`, as the shipped one does, or its server's answers count as before.
