# Bug 834: two visits could leave both typed codes on a browser's disk

2027-01-09. In force.

A tester found this by reading. With two issuers, a typed code is stored for another tab once the member leaves its own. Chromium [keeps removed values in its file](bug-50-answers-on-disk.md). A member who began with one issuer's code, and on a later visit with the other's, left both there.

**The fix.** A browser notes which issuer's typed code it first stored for a register, and stores no typed code of the other. The note names no member.

**The test.** "A browser never stores both" in `web/test/browser/credentials.test.ts`.

**The cost.** A member who changes the order, and opens the other code in a new tab, types theirs again there. A link that is opened is still in the history, which is [bug 58](bug-58-link-in-history.md).
