# Bug 51: strangers keep everyone from the record

2027-01-06. In force. Open.

**How it showed.** One address keeps auditors from fetching the record. Five to 64 addresses keep everyone from the result. Found by a reviewer of the
public port.

**Cause.** A download is the first to be evicted from a table full of chatter, and the exports have small quotas that all callers share.

**State.** Not attempted yet. Progress should earn a download some grace, and only each address be bounded.

**Test.** `tests/known-issues/bug_51_anyone_can_fetch_the_record.py` is expected to fail.
