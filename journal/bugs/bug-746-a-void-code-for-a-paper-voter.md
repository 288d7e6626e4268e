# Bug 746: a member on paper was sent a code that is void

2027-01-09. In force.

**How it showed.** A review had noted it.

**Cause.** A resend asked only the register, and marks are on the round.

**Fix.** If the vote takes paper, the member is looked up there first, and a marked one is refused. With no certain answer the code goes with a warning, since the desk may just have voided the last.

**Cost.** That look-up tells the servers the voter number, as any other does.

**Tests.** The case `bug_744_*`.
