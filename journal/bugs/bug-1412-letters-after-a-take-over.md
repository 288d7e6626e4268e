# Bug 1412: waiting letters kept void codes after a take-over, or never came back

2027-01-10. In force. Fixed.

**Found** by reading, after the tests of a general meeting.

**Cause.** `take-over` made no letters again. A folder from `--out` knew its codes only from its own letters, so one that left it over a conflict was forgotten.

**Fix.** `take-over` and `merge` make every waiting folder again, and the store notes each folder's codes. Our first form kept unchanged letters after a take-over, and the seeded test found one at an address that the lost copy had replaced. So all leave their folders until a list is imported.

**Tests.** `bug_1405_a_backup_that_takes_over…`, and the end of `bug_1151_*`.
