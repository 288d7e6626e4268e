# Bug 870: one liar could stop every later proposal

2027-01-09. In force.

A tester of the core had one server offer the issuer's public key as its only one-time key. One Ed25519 key in 16 is also a valid box key. On such a register every `propose` then failed, and blamed the issuer, whose key cannot change once there are letters. 0.4.0 has it too.

**The cause.** A manifest may hold no key twice. The organiser passed over a key that another node had, and forgot the issuers. The board, which picks the keys for a chair's call, did not forget them.

**The fix.** `Office::choose_keys` passes over the issuers' keys too, so the liar counts as a server that offered none. It costs nothing.

**The test** is `tests/cases/change-of-bodies/bug_870_*`. It draws issuers' keys until one is a box key, and fails without the fix.
