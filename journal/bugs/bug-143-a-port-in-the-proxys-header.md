# Bug 143: behind a proxy that adds ports, all members counted as one address

2027-01-06. In force. Fixed.

**How it showed.** Some proxies write `192.0.2.7:51000` in `X-Forwarded-For`. A tester of the public port suspected that the node could not read that, and a test confirmed it.
Every member then counted as the proxy, and shared one address's limits with any flood.

**The cause.** The node took only a bare address.

**The fix.** It also takes an address with a port, and an IPv6 address in brackets. The port plays no part.

**Test.** `a_proxy_may_add_its_clients_port` in `server/src/net/access.rs` fails without the fix.

**The cost.** None.
