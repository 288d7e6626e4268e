# Bug 16: a download that went on with `--answers` was called wrong

2027-01-06. In force. Fixed.

**How it showed.** An auditor followed a round, stopped, and went on with `--answers`. The verdict was WRONG, on every later run too. Found by a
reviewer of the result.

**Cause.** The writer removed only the blobs of replaced attempts, so the comments' blobs stayed as files that do not belong.

**Fix.** It removes every blob that the record does not name.

**Test.** `a_download_that_goes_on_for_the_answers_alone_is_not_called_wrong` in `client/tests/liars/following.rs`, which is the case that first
showed it. It fails without the fix.

**Cost.** None.
