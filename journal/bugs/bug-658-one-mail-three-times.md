# Bug 658: a slow server got one mail three times, and a resent code went once more

2027-01-09. In force.

**How it showed.** A tester of the mail had a server take 65 s over the last dot. They also ran `mail` after `mail --again`.

**Cause.** Every answer had 60 s, and a lost one was tried again like an outage. A resend noted nothing in `mail.sent`.

**Fix.** The text's answer has ten minutes. A text with no answer goes once more in that run at most, and is then listed as put off.
A resend appends its mark without the run's lock, and a run reads new marks before each mail. A torn mark is now filled up and not cut off, since another writer may be appending.

**Cost.** A server that hangs is given up on later.

**Tests.** The cases `bug_658_*`, and `a_letter_that_a_desk_sends_during_a_run_does_not_go_again`.
