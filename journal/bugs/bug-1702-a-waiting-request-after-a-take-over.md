# Bug 1702: after a take-over, a waiting request revoked the id's next holder

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. The lost copy had given the id to someone else. 0.6.0 did the same.

**Cause.** A request was refused only if the name on file had changed, and the backup never learnt the new name.

**Fix.** It is also refused while another copy's addition of that id is in doubt.

**Tests.** The case `bug_1702_*`.
