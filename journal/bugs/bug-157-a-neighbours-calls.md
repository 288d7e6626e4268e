# Bug 157: a stranger near a peer uses up its calls to the board's port

2027-01-06. In force. Fixed.

**How it showed.** A tester of the fixes found it by reading. It was not played with a flood.

**The cause.** The network library allows 1,024 calls a second from each /24 or /48, and counts also those that it refuses for their address. So one host could keep out every peer in its subnet.

**The fix.** The library is told an alias for each host, with a /48 of its own (`board/port/context.rs`). It uses the address for nothing else. A host is an IPv4 address or a /64.

**Test.** `neighbours_share_no_ration_of_calls_and_one_host_has_only_one`.

**The cost.** Whoever has many addresses in one subnet can now call as often as one who has them in many. The library's debug log shows the aliases. A stranger behind a peer's own address still shares its ration.
