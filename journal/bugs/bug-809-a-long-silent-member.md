# Bug 809: a full server evicted a member who was silent for 10 s, and gave its word

2027-01-09. In force. Fixed in part.

**Found** by a reader of the journal, as the rest of [bug 290](bug-290-slow-members-evicted-unnoticed.md). On real nodes, 25 idle callers a second turned small tables over in 12 s.
A member whose requests took 14 s cast 2 s before the close, and was not counted, with half an hour of extension unused.

**Cause.** The table knew only whether a connection had had an answer, and took any that was silent for 10 s for no member's. That fits a closing period of 10 s at best. The period may be ten minutes, and a member may have been trying since long before it.

**Fix.** A place knows how far its connection has come. An eviction before the end of the handshake, or between the head of the first request and its answer, makes the server busy after any silence.

We did not report every unanswered connection. A browser finishes a handshake that it no longer needs and keeps it as a spare, so a healthy full table would extend the vote.
A finished handshake with no request therefore kept the 10 s. That lost a ballot too, and [bug 860](bug-860-evicted-after-the-handshake.md) makes it 30 s.

**Tests.** `evicting_a_slow_caller_is_reported_unless_it_was_answered_or_is_long_unused`, and `tests/cases/timed/bug_809_…`, which failed before.

**Cost.** 140 idle connections a second at each server now extend a vote, where it took 820. So does a phone that vanishes in mid-handshake, if a full table evicts it in the first half of the period.

**What is left.** nginx closes a connection that is silent for 30 s, which is as long as a page waits, and the node behind it does not know. [The longer closing period](../a-longer-closing-period.md) gives such a member several more tries.

**Looked at again. No fix is possible in the node.** A caller whom a proxy drops sends the node nothing, so a node behind a proxy that drops a few is in the very state of one that has a few callers fewer. It can only sample, and its own calls do: ten a second from the close on, any failure of which makes it busy. They notice a proxy that drops one caller in a hundred within a closing period of a minute, 19 times in 20. They cannot notice one that drops by address. Members whose pages had got through before are missed by their presence, and the others try every server again for half the closing period.

The 30 s of the shipped nginx are our choice. A longer time would let idle callers hold its places longer, and a page has given that request up by then. We have not tried another.

**No test shows it.** It is the proxy's fault that the node cannot see.
