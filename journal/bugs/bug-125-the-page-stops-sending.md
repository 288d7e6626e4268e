# Bug 125: the ballot page stopped sending for good

2027-01-06. In force. Fixed.

**How it showed.** A ballot waited in an outage, while readers crowded the servers. The member pressed "Ask the servers why" five times. After that the page made no request, said that it keeps trying,
and the ballot was never cast. A tester of the clients found it.

**The cause.** The fix of [bug 26](bug-26-compressed-answer.md) passes over a server once five of its answers were broken off. An honest server's answers that timed out counted too.

**The fix.** Only an answer that may be compressed counts. A node's plain answers say `Content-Encoding: identity`, and no others are spared.

The first version spared any answer that showed all its headers and no encoding. A tester of the fix put a carriage return into that header, so that Firefox unpacked the answer and hid the header.
In Firefox 153, none of twelve ways to combine such headers made a compressed answer show `identity`.

**Test.** "an answer that times out with … never counts against its server" in `web/test/unit/request.test.ts` failed before the fix.

**The cost.** One more header. A proxy must pass on that and `Access-Control-Expose-Headers`, as the shipped one does, or its server's answers count as before.
