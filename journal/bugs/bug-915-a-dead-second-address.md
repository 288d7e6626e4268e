# Bug 915: a name's dead second address delayed a node's return

2027-01-10. In force. This is the board's part.

A node's name had an IPv6 address that dropped packets. The network library draws one address for each call and waits 2 s for it, so a receipt that needed the node took 6.7 s after its restart, against 1.2 s. `preflight` tried the addresses in order within one wait, and called the node unreachable.

**The fix** is `connect_to_any` (`board/port/dial.rs`), for both. An address has 250 ms, and then the next is tried beside it, as in RFC 8305.

| also considered | why not |
|---|---|
| Hand the library only the address that last worked | The first call still draws, and a move needs a rule of its own |
| One table from an address to its siblings | A liar's name could list an honest peer's address, and have calls to that peer diverted. So the addresses stay in the context of the one call that looked them up |

**Test.** `a_call_to_a_dead_address_of_a_name_goes_on_to_its_others`, with a listener whose queue is full. The finder's case with real IPv6 was not run again.

**Left.** An address that accepts calls and is not the node still costs that call.
