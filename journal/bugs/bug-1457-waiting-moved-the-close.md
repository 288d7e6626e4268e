# Bug 1457: waiting moved the close in the status and the report

2027-01-10. In force. Fixed.

**Found** by a tester of the core. All nodes were paused for 8 s from the close on, so the servers waited. `parmix status` then gave a close 15 s later, and the report had a row "Close, as extended". No member had been told that time.

**Cause.** Five places took the closing period off the cutoff in force. That is the close only if the cutoff was not reached by waiting, and a status did not have the cutoff before the wait.

**Fix.** A status has `base_cutoff_ms`, and `Status::close_ms` is the one place that works a close out. The status, the chair, the officer's Turnout, the mail and the letters use it. The report goes by the record's own base cutoff.

**Cost.** One more field in a status. A node of 0.6.0 lacks it, and its close is read as before.

**Test.** `bug_1457_waiting_moves_no_close_in_status_or_report`.
