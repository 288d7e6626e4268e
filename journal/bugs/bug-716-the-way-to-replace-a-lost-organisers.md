# Bug 716: a lost organiser's folder could not be replaced

2027-01-09. In force.

**How it showed.** A tester of the operator's tools deleted the folder `federation`, and followed the guide. `parmix new --after` said that it cannot find it.

**Cause.** It resolved a path that the organiser was about to replace.

**Fix.** Only the place where that folder was must exist.

**Test.** `tests/cases/proposals/bug_716_*`.

**Cost.** None.
