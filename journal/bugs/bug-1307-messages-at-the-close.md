# Bug 1307: messages could not be read, ran together, or were hidden in silence

2027-01-10. In force. Fixed.

**Found** by a tester of the page.

**Cause.** The page took "the servers show no list" for "the list is too long", called that final, and never read `hidden`. A style that clips a comment also clipped the list's numbers.

**Fix.** It says that the messages are not shown yet, and keeps asking, at least every ten minutes. It says how many are hidden, and then does not call the member's own published. Each message has a number and a rule above it.

**Test.** The case of this number.
