# Bug 698: on a full disk a call was said to have failed

2027-01-09. In force.

A tester of the clients filled the console's disk, and called a vote. The form showed an error, the vote opened, and neither screen showed it.

**The cause.** The call and the screens both begin the vote's verification, and failed as a whole when its file could not be written.

**The fix.** Both answer from the board. The screens show beside the vote why it cannot be verified, and begin that once there is room.

**The test.** `tests/cases/meetings/bug_698_*`. The fix costs nothing.
