# Bug 1692: a request that the console called refused took effect

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. A revocation had no certain answer, and a slip in the name was then mended. Confirming it again said "refused", and `resume` carried it out. The fix of bug 1533 had caused this.

**Cause.** The check for an id that has passed on also judged a request that had been sent, and ended only its ticket.

**Fix.** That check passes over a request which is unfinished or on the board. And no refusal of any kind ends a ticket while `resume` would carry its request out: the clerk gets an error, and the ticket stays.

**Tests.** The case `bug_1692_*`.
