# Bug 659: the address on file, the count of members and the list for the post were stale

2027-01-09. In force.

**How it showed.** A tester of the console used it in turn with the commands.

**Cause.** It remembered the desk's list and the last check until it changed them itself, and believed its last job over the folder.

**Fix.** Both are kept under [the list's version](bug-654-an-officers-work-was-lost.md), so any save outdates them. A folder for the post is offered if it holds a letter.

**Cost.** The first clerk after a save waits for the list to be read, and a list with faults stops the desk until it is mended. A check that 0.4.0 stored must be run again.

**Tests.** The cases `bug_659_*`.
