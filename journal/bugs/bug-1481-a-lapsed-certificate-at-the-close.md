# Bug 1481: servers whose certificates had lapsed gave their word, and a timely ballot was lost

2027-01-10. In force. Fixed in part.

**How it showed.** A tester of the operator's tools let every node's certificate expire 6 s before the close. A member who cast 4 s before it was refused as late, with ten minutes of allowance unused. `/readyz` said `ready`.

**Cause.** A server behind a proxy calls itself, and so notices. One that ends TLS itself trusts what its port sees, and a browser that refuses a certificate looks like one that hung up.

**Fix.** From the close on, such a server is busy whenever it has no certificate whose dates are valid. At any time it is then not ready, and says why.

Having every server call its own URL would cover more. But many machines cannot reach their own public address, and each such server would hold every seal for the whole allowance. Operators with a proxy have been told to allow that call, and the others have not.

**Cost.** More than T servers without a certificate now delay the seal, for up to the allowance.

**Test.** The tester's case, in `tests/cases/closing`.

**Left.** Such a server still does not notice a certificate for the wrong name, a firewall, or a name that leads elsewhere. `preflight` finds those, and at the close only members' presence does.
