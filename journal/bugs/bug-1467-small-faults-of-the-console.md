# Bug 1467: a proxy's error page on the projector, and two consoles with one cookie

2027-01-10. In force. Fixed.

A tester of the clients found both, and each has that tester's case in `tests/cases/console`. Neither fix costs anything.

**When the console stopped behind nginx, the projector printed the source of the 502 page.** The page showed any answer that was not JSON as it came. A gateway's error now reads as no answer at all, which is what it means.

**Signing in to one console signed the officer out of another on the same host.** Browsers share cookies between ports, and with HTTPS the cookie's name had no port. It now has, unless that is 443.
