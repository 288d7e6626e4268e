# Bug 773: the desk could not send codes for a meeting on an earlier vote's letters

2027-01-09. In force.

**How it showed.** A tester of the clients reissued a code in such a meeting. Between motions nothing was sent, and during one the mail was for that motion alone.

**Cause.** Only the folder's own series counted as a meeting.

**Fix.** The board says which series is approved and within its hours, and any server gives its file. Letters and mail name that meeting, unless a single vote is open or comes first. At first any coming vote won, and a tester of the fix saw a member in the hall refused for having paper for tomorrow's.

**Cost.** One more question to the servers for each such command.

**Test.** The case `bug_773_*`.
