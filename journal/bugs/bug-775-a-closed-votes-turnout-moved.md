# Bug 775: a closed vote's turnout by region changed afterwards

2027-01-09. In force.

**How it showed.** A tester of the clients revoked and moved members after the close, and read 19 of 16.

**Cause.** The members were counted from all of the register's changes.

**Fix.** A sealed round says how many additions, revocations and marks it holds, now by T + 1 servers. Only so many of the register's are applied. If the regions do not then add up to the electorate, none is shown.

**Cost.** None.

**Test.** The case `bug_775_*`.
