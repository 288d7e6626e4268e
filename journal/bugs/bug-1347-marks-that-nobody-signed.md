# Bug 1347: marks for paper that nobody signed

2027-01-10. In force. Open.

**Who found it.** A tester of the verifiers.

**How it shows.** Both verifiers accept marks for paper that a rerun claims to inherit, though no issuer signed them.

It takes a quorum of dishonest nodes. Such marks void members' codes, and raise the limit on paper totals.

**Cause.** An inherited mark has no signature, and `Credentials::inherit` applies no limit.

**Left to try.** Carry the issuer's signed mark in the entry, which needs a new protocol version.

Expected to fail: `bug_1347_*`.
