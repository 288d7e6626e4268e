# Bug 652: a resumed second reminder sent nothing, and said "Sent"

2027-01-09. In force.

**How it showed.** A tester of the console killed it during the second reminder, and pressed the button that it named. That ran the first again. After a rerun, the aborted round's reminder also showed as sent.

**Cause.** A job did not keep its number, and only the result's job was kept by its round.

**Fix.** A job stores what it was given, and the form begins there. Reminders and withdrawals are kept by their round. The figures say how many mails went in an earlier run.

**Cost.** A reminder's outcome that 0.4.0 stored is no longer shown. `mail.sent` still knows who has had it.

**Tests.** The cases `bug_652_*`, and the unit test in `jobs.rs`.
