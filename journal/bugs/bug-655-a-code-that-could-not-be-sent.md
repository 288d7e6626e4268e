# Bug 655: the desk voided a code, and could not send the new one

2027-01-09. In force.

**How it showed.** A tester of the console replaced a code with no vote open, and in a vote by post whose mail form had been saved once. Both resends failed.

**Cause.** A resend shared a mailing's conditions: a vote that is not over, and an email column whenever `mail.toml` exists.

**Fix.** A code serves the whole term, so after a close or an abort it goes without dates, as a printed letter does. The server is contacted only if a named member has an address. The console can also take a server away.

**Cost.** None. While a server is down a resend is refused, and works later: that blames no address.

**Tests.** The cases `bug_655_*`.
