# Bug 35: the auditor needed more than 1 GiB

2027-01-06. In force. Fixed.

**How it showed.** One liar made `verify --follow` hold 2,783 MiB in a tiny round. A ranked round of full size took 4,550 MiB with no fault. Found by
a tester of size and duration.

**Cause.** Nine served results were held whole, and each was parsed into a tree before it was compared. `verify` and `finish` also built a tree of their own result, even when they printed words.

**Fix.** A served or saved result is read as it arrives into an outline (`record/verify/outline.rs`), in which each list of rankings is a hash. An outline stops growing at about twice the right one,
and such a result counts as false. Only outlines are parsed. The verifier's own rankings are [packed](bug-34-rankings-in-memory.md), and printed without a tree.
`parmix result` without a record keeps only hashes until T+1 servers agree, and then reads each list of rankings by itself. Its limit on length now grows with the round's ranked questions.

**Test.** `tests/cases/records/bug_35_an_auditor_needs_a_gigabyte.py` and `tests/cases/timed/bug_35_rankings_fit_in_an_auditors_memory.py` in `tests/known-issues`, and `conformance/tests/result_text.rs`.
In the timed case, in one run each, 240,000 rankings cost the auditor 454 MiB before and 9 after. The first figure, times ten, is what the full size had shown.
The lab read an auditor's memory only while it waited for the verdict, and gave 0 for one that had ended by then. It now reads from the start.

**Cost.** A false ranking is reported by its question, and no longer by its place in the list. `parmix result` without a record fetches a result of over 8 MiB a second time, and holds its text once.
The audit page still holds each server's answer whole, but takes at most 16 MiB more than the right length.

**At full size,** in one run of `bench/ranked_round.py` on `30089d59`, the auditor held 678 MiB.
