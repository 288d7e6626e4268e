# Bug 80: a record of an older version is called wrong

2027-01-06. In force. Open.

**How it showed.** `verify` exits with 3, a right backup key is called another's, and the old round's secret cannot be retired. Found by a tester of
the operator's tools.

**Cause.** Every error in a manifest is a flaw, `retire` needs the federation's file to parse, and a backup names no version.

**State.** Not attempted yet. Another version should be "not verified", and `retire --unfinished` should go by the folder's name.

**Test.** `tests/known-issues/bug_80_an_older_record_is_not_called_wrong.py` is expected to fail.
