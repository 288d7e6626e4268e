# Bug 1695: a relative's row took a member's code

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. It is the story of [bug 1529](bug-1529-a-strangers-row-later.md), with Ann Smith and Sam Smith. 0.6.0 did the same.

**Cause.** A list's name that `amend` had replaced was excused if it shared any word with the name on file.

**Fix.** It is excused only if the two are one name: a slip, a middle name or a short form apart.

**Cost.** While the list still has a member's maiden name, its other changes to her row are conflicts, as the guide always said.

**Tests.** The case `bug_1695_*`.
