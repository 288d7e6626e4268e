# Bug 1581: a stranger could slow everybody's sign-in to the console

2027-01-10. In force. Fixed in part.

**How it showed.** A review of the design found it by reading.

**Cause.** Attempts were limited by name. Each attempt under a new name queued for one of two slots that hash passwords, so one caller could put 500 ahead of an officer.

**Fix.** An address has one place in that line. Behind a proxy on the same machine, the address is the last in `X-Forwarded-For`.

Not hashing for unknown names would have been simpler, and the time of the answer would then show who works here.

**Cost.** Clerks behind one address sign in one at a time, where it was two.

**Test.** `a_stranger_who_tries_many_names_does_not_keep_another_address_waiting`.

**Left.** Many addresses can still fill the line. Behind a proxy that is on another machine, or does not set that header, it is as before. One caller can also hold all 512 connections.
