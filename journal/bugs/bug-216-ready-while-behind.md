# Bug 216: a node that hardly ran said "ready"

2027-01-08. In force. Fixed.

A node that ran for 20 ms in each second said "ready" while 8 to 19 s behind. It had two checks, and fell between them.

- "No news for 5 s" went by the steady clock, which counts at most 250 ms of any pause, so that a node which wakes does not blame its peers. For this node, 5 s on that clock were about 20.
- "It has just woken" needed one pause of 5 s, and its pauses were of 1 s.

The steady clock is right for judging others, and wrong for judging oneself. So the age of a node's news now goes by its uptime. And a node that has missed two of its own heartbeats counts as just woken, for as long again as it
stood still, up to 5 s. One hiccup of a second thus costs a second of readiness, and a node that stalls every second is never ready.

Either change alone leaves a case. The first misses a node that reads old heartbeats from its sockets, and takes them for word that the board rests. The second misses pauses under 750 ms. `core/tests/readiness.rs` has a test of each.
