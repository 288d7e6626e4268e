# Bug 290: a server evicted slow members, and said that it was well

2027-01-08. In force. Fixed before any release. [Bug 809](bug-809-a-long-silent-member.md) lifts its limit of 10 s.

**The fault.** A full table makes room by closing the connection that has been silent longest. That made the server busy only if the silence was under a second. So a flood of idle connections
that turned the table over every two seconds cut off every member whose link was slower than that, at every server, and none of them knew. With 8,192 places that takes 4,000 connections a second, and no handshake.

**How it showed.** In a [run with 12,000 browsers](../review-of-the-port.md) the tables were full, connections kept arriving, and the servers sealed with allowance left. We then built the small case: tables of 300 places,
150 idle callers a second, and a member whose requests take 3 s to arrive. The ballot was cast 2 s before the close, and refused as `closed`. Without the idle callers it was counted.

**The fix.** The eviction of a connection that has had no answer yet makes the server busy, unless it has been silent for 10 s. One that has had its answer keeps the limit of a second, since a client just opens another.
`bug_290_evicting_slow_members_extends_the_cutoff` is that case, and `evicting_a_slow_caller_is_reported_unless_it_was_answered_or_is_long_unused` has the limits.

**The price.** An idle flood of 820 connections a second at each server now extends the vote, where it took 8,200. With no limit on the silence it would take 140, and the promise covers no member who is that slow.
A burst of 6,000 hellos in each period already did the same.
