# Bug 80: a record of an older version is called wrong

2027-01-06. In force. Fixed.

**How it showed.** After an upgrade `verify` exited with 3, a right backup key was called another's, and the old round's secret could not be retired.
Found by a tester of the operator's tools.

**Cause.** Every error in a manifest is a flaw. Every command needed the federation's file to parse. A backup names no version.

**Fixed.** A round that is named with `--round` is found by its folder alone, so it can be retired. A key that opens a backup of version 2 is called right.
The guide says to retire first, and to keep the old program. `a_round_of_an_older_version_can_be_retired` in `cli/tests/guides/ending.rs` fails without that.

**The verdict** has changed in the specification, both verifiers, the audit page and the corpus together. A manifest whose first line claims another version leaves the record
"not verified", with exit code 1. Only the first bytes are read, since a real manifest of version 2 has other fields.

Anyone can make a false record claim another version. But a round's id covers its version, so with `--round`, and in `finish` and `retire --record`, such a record is another round's, as before.
Nothing is announced, reported or retired on either verdict. A download no longer overwrites an unfinished one of another version.

**Tests.** The corpus's `version-…` cases, `a_claim_of_another_version_is_no_way_round_the_id` for both verifiers, and `tests/cases/records/bug_80_an_older_record_is_not_called_wrong.py`.

**Cost.** Without `--round`, and on the audit page, a record whose version was tampered with is "not verified" where it was "wrong".

With a real round of version 2, `verify --round` says "not verified", `retire` destroys the secret, and `backup --check` names the version.
