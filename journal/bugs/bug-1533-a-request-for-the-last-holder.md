# Bug 1533: a waiting request was filed for the id's next holder

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, who confirmed a leaver's change of mailbox after the id had passed on. 0.6.0 did the same.

**Cause.** `confirm` never compared the request's row with the one on file.

**Fix.** A request is refused if its id has passed on, and the name on file is not the one that it was asked for.

**A second tester** got past that when the newcomer's row came by an import, and with a request that had been sent. Any change of the name now refuses a request that is not yet filed, which also hits one that waits while a name is mended.

**Tests.** The cases `bug_1533_*`.
