# Bug 1422: one officer with two accounts

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** One officer can make a second account in the console, and so change the roll alone.

Anyone who reaches the console can also lock a person out for a while.

**Cause.** A confirmation compares only the accounts' names.

**Left to try.** Let no account confirm its maker's request, and limit attempts by address.

Expected to fail: `bug_1422_*`.
