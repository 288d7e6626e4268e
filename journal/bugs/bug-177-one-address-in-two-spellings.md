# Bug 177: `federation` took one address in two spellings

2027-01-07. In force. Fixed.

**How it showed.** A tester of [bug 150's fix](bug-150-two-nodes-one-address.md) gave two nodes one URL, the second with `:80`, with a dot after the host, or with `[0::1]` for `[::1]`. All were accepted.

**The cause.** Addresses were compared as text, but for case and `:443`.

**The fix.** They are parsed as a client parses them, and their hosts, ports and paths are compared. Two names that lead to one machine still cannot be told.

**The test.** `one_address_in_two_spellings_makes_no_federation` fails without the fix.

**The cost.** None.
