# Bug 175: an unanswered check for lost changes passed for a clean one

2027-01-07. Replaced by [a-board-with-a-change-never-begins-again](../a-board-with-a-change-never-begins-again.md).

**How it showed.** The lead developer saw it in the repair of [bug 61](bug-61-lost-changes.md), and a test confirmed it. Every node lost its journal before the opening. An issuer ran `look-up` while they were away, and they
came back after a quarter of its patience. The command gave no warning, no later one put a lost revocation back, and the revoked code voted. Only `finish` would have said so.

**Cause.** A command looks up the first and the last confirmed change, and took no certain answer for "still there". Its own look-up then put back the changes of one slot. If the first was among them, and the last too or a new
one followed, every later check passed, though the changes between them were lost.

**Fix.** A check with no certain answer says so, and asks for the command to be run again. That command then puts back nothing: for a member whose change is not shown, it says that there is no certain answer.
So the next command finds the loss and repairs all of it.

We did not make every such command fail, since it would then ride out an outage for only a quarter of its patience.

**Test.** `a_command_that_could_not_look_for_lost_changes_does_not_hide_them_from_the_next` fails without the fix.

**Cost.** A warning in an outage. A command that began in one must be run again if the servers are a moment behind a change to its member. The repair waits for the first command whose check is answered.
