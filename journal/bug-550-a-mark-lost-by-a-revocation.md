# Bug 550: a member who is revoked and added again loses their mark for paper

2027-01-09. In force.

The bug is open, and gives a member two votes if the aborted round's papers are counted.

A rerun [inherits the marks](what-a-correction-inherits.md) of the round that was aborted, by slot. A move links the old slot to the new one, so the mark follows. A revocation and a later addition are two changes that nothing on the board links.
Made between the abort and the rerun, they give a member who holds a paper a code that works.

We had filed this as a remote limit. [A review](reviewing-what-a-correction-inherits.md) showed that the console told clerks to move members in just that way. It now names `parmix issuer move`, but does not refuse the two steps.

The board could refuse to revoke a marked member while their vote has no result. That changes which blocks are valid, and version 4's formats were already fixed. `known_issue_550` shows the bug.
