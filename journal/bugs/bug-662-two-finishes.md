# Bug 662: two finishes in one folder collided

2027-01-09. In force.

**How it showed.** A tester of the console had it wait for the result beside `parmix finish`. One failed with "directory not empty".

**Cause.** The record's folder did have a lock. The second command waited for it, and then found a complete record where it had expected an unfinished one.

**Fix.** It then verifies that record, as it would have done had it started later. A second lock was the first idea, and is not needed. The result's files are each replaced whole.

**Tests.** `tests/cases/records/bug_662_*`. One waits until both commands have begun to download, so it needs no luck.

**Cost.** None.
