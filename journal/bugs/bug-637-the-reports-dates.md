# Bug 637: the report gave the dates of the plan

2027-01-09. In force.

**Found** by a tester of the results. A chair called a vote for an hour and closed it within seconds, and the report gave a close that lay in the future. A vote that was approved two hours late had an opening before its first approval.

**Cause.** The report read the manifest's times.

**Fix.** It gives the time of the opening's section, and the close and the cutoff in force, and says if the chair brought them forward. A round with no opening or no seal in its record has that date labelled as planned.

**Tests.** The tester's two cases, in `tests/cases`.

**Cost.** None.
