# Bug 661: with two issuers, a corrected list was a dead end

2027-01-09. In force.

**How it showed.** A tester of the console corrected the list after the proposal. The page asked for the second issuer's part, and offered no way to exchange it.

**Cause.** That card was shown only until the first proposal.

**Fix.** It is shown until the codes are made, which is when the list is fixed.

**Cost.** None.

**Tests.** The case `bug_661_*`.
