# Bug 1481: servers whose certificates had lapsed gave their word, and a timely ballot was lost

2027-01-10. In force. Fixed in part.

**How it showed.** A tester of the operator's tools let every node's certificate expire 6 s before the close. A member who cast 4 s before it was refused as late, with ten minutes of allowance unused. `/readyz` said `ready`.

**Cause.** A server behind a proxy calls itself, and so notices. One that ends TLS itself trusts what its port sees, and a browser that refuses a certificate looks like one that hung up.

**Fix.** From the close on, such a server is busy whenever it has no certificate whose dates are valid. At any time it is then not ready, and says why.

Having every server call its own URL would cover more. But many machines cannot reach their own public address, and each such server would hold every seal for the whole allowance. Operators with a proxy have been told to allow that call, and the others have not.

**Cost.** More than T servers without a certificate now delay the seal, for up to the allowance.

**Test.** The tester's case, in `tests/cases/closing`.

**A wrong name, and a firewall.** Such a server now calls its own URL too, once a minute and then all through the closing period. We had rejected that, for the machines that can never reach themselves. The way out is to ask what has changed: a failure counts only once a call has got through in that round, or if the certificate does not name the URL's host. A machine that never reaches itself is as it was.

A wrong name alone does not count, since a proxy that nobody has named may end the members' TLS, and call the node under another name. The call then gets through.

At first we used the proxy's rule as it was: one call that fails or takes 750 ms. But a port with no proxy already judges whom it drops or keeps waiting, and under a flood that rule would have moved cutoffs which the port rightly lets stand. So any answer counts, and it takes two calls in a row of 1.5 s each.

**Cost.** Four handshakes a second in the closing period.

**Tests.** `bug_1481_a_certificate_for_another_name_…` and `bug_1481_a_firewall_…`.

**Left.** A firewall goes unnoticed if it lets the machine's own calls through, or has stood since the node began to run the round. From inside, that looks like a quiet vote. Calls by other servers would show it, but T liars' word is no evidence, and the others may sit behind the same rule. `preflight` from another machine finds it, and at the close only members' presence does.
