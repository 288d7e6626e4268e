# Bug 1422: one officer with two accounts

2027-01-10. In force. Fixed in part.

**Who found it.** A reader of the code and the journal.

**How it shows.** One officer can make a second account in the console, and so change the roll alone.

Anyone who reached the console could also lock a person out. That is mended: attempts are now counted for each name and address, and all addresses together get ten times as many. `a_stranger_who_tries_one_name_does_not_keep_its_owner_out` shows it.

**Cause.** A confirmation compares only the accounts' names.

**Left to try.** Let no account confirm its maker's request. But an officer who can make one account can make two.

Expected to fail: `bug_1422_*`.
