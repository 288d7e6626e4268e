# Bug 1322: a merge lost a change that was made meanwhile, and the record of mails

2027-01-10. In force. Fixed.

**Found** by a tester of the desk, who amended a row in one copy while 300,000 members were merged from it: 5 tries of 60 sent the code to the old mailbox. After any merge, `parmix mail` also wrote to everybody again.

**Cause.** The merge read the other copy's rows first and its tokens afterwards, so it adopted the token of a write that it lacked. It never looked at `mail.sent`.

**Fix.** Tokens and edits are read before the rows. A write in between then leaves this copy stale, and the merge says so and exits with 3. Taking the other folder's lock would have failed for a copy that is read-only. The other's marks are added to `mail.sent`, and its waiting letters are named.

**Cost.** Such a merge must be run again.

**Tests.** `bug_1322_a_merge_mails_nobody_again`, and the timed `bug_1322_a_merge_loses_no_change…`.
