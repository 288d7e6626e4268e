# Bug 663: Stop did nothing while the server put off every mail

2027-01-09. In force.

**How it showed.** A tester of the console pressed *Stop* while the server answered 450. Half a minute later 150 more had been offered.

**Cause.** The wish to stop was read only when a mail was settled.

**Fix.** It is read before each mail and each probe, and ten times a second in every wait.

**Cost.** None. A mail that is under way is still waited for, or it might go twice.

**Tests.** The case `bug_663_*`.
