# Bug 747: the review gave times only in UTC

2027-01-09. In force.

**How it showed.** A review had noted it. An officer who chose 20:00 in Oslo was asked to confirm 18:00.

**Cause.** The review is the text that the bodies read, who share no zone.

**Fix.** The organiser's copy gives each time in the plan's zone, with UTC beside it.

**Cost.** None.

**Tests.** The case `bug_747_*`.
