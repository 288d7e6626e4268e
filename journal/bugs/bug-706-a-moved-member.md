# Bug 706: a moved member was told that they were off the list

2027-01-09. In force.

A tester of the clients moved a member, and opened the old link. It said that the code "was taken off the list of members", and nothing of the new letter.

**The cause.** A move revokes the old slot, and a look-up shows only that.

**The fix.** The page says only what it knows: the code was cancelled, a member who was moved has a new one, and anyone else is off the list.
The tester's other find, a mark for one vote that called the code dead, was mended before.

**The tests.** `tests/cases/pages/bug_706_*`. An organiser's own translation should follow the new `revoked.text` and `revoked.advice`.
