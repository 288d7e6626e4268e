# Bug 117: an abandoned download wiped the evidence of a wrong record

2027-01-06. In force. Fixed.

**How it showed.** On a crowded host, `a_follower_accepts_the_valid_records_of_the_corpus…` failed for two forged records with a remix. The follower refused them rightly, but the folder that it left did not show the flaw.
Found by a developer who ran the tests.

**Cause.** News of a remix drops a download and starts another, but the first goes on opening the folder on its thread. If the second overtook it, the first then began the board anew.
The sync that [bug 13](bug-13-the-record-is-never-synced.md) added came before the lock, and made that likely. With a pause put in there, it happened every time.

**Fix.** A writer takes the lock before it looks at the folder, and a client opens one record at a time.

**Test.** `a_download_that_was_given_up_does_not_wipe_the_evidence_of_the_next` in `client/tests/liars/following.rs` fails without the fix.

A tester of the fix found that `verify --follow` then hung on the folder of a running node, which holds that lock. A locked folder that is no record is now refused at once, and
`a_writer_does_not_wait_for_a_folder_that_another_program_has_locked` shows it.

**Cost.** None.
