# Bug 860: with TLS, a slow member was evicted after the handshake, and the server gave its word

2027-01-09. In force.

**Found** by reading the fix of [bug 809](bug-809-a-long-silent-member.md), whose case has no TLS. We played that case with TLS on real nodes: idle callers finish their handshakes, and a member's handshake is quick while the request takes 14 s.
The ballot was cast 2 s before the close and not counted, with half an hour of extension unused.

**Cause.** A connection that was silent for 10 s after its handshake was taken for a browser's spare. But the request is a packet of its own, and a link can fail between the two. A server cannot tell those apart.

**Fix.** The limit is 30 s, after which a page has given the request up (15 s in `parmix-client`). So every eviction that can cut a waiting client's first request is now reported.

We did not evict answered connections first. Callers who only shake hands would then outlast every page that waits for news.

**Tests.** `evicting_a_slow_caller_is_reported_unless_it_was_answered_or_is_long_unused`, and `tests/cases/timed/bug_860_…`, which failed before.

**Cost.** A full table that turns over in 10 to 30 s now extends the vote if it evicts a spare in the first half of the period. With 8,192 places that takes 270 lasting connections a second, where it took 820. We did not measure how many spares real browsers leave.
