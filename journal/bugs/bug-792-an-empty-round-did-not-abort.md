# Bug 792: an empty round with no secrets left did not abort

2027-01-09. In force.

**How it showed.** A tester of the second fixes had every body remove an open round in which nobody voted. It stayed sealed for good, and so was never deleted.

**Cause.** The abort for too few inputs was a job of the worker, which only a server with the round's secret has.

**Fix.** A server with no worker signs it, as it already confirms a mix.

**Test.** `tests/cases/operators/bug_792_*`.
