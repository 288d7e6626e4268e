# Bug 80: a record of an older version is called wrong

2027-01-06. In force. Open, in part.

**How it showed.** After an upgrade `verify` exited with 3, a right backup key was called another's, and the old round's secret could not be retired.
Found by a tester of the operator's tools.

**Cause.** Every error in a manifest is a flaw. Every command needed the federation's file to parse. A backup names no version.

**Fixed.** A round that is named with `--round` is found by its folder alone, so it can be retired. A key that opens a backup of version 2 is called right.
The guide says to retire first, and to keep the old program. `a_round_of_an_older_version_can_be_retired` in `cli/tests/guides/ending.rs` fails without that.

**Open.** The verdict. Exit code 1 for another version worked in `parmix verify`, and was taken out again: the specification and the corpus's `other-version` demand 3.
The specification, both verifiers, the audit page and that case must change together. `tests/known-issues/bug_80_an_older_record_is_not_called_wrong.py` is expected to fail.

With a real round of version 2, `retire` destroys the secret, and `backup --check` names the version.
