# Bug 725: an old list of late members brought a mended mailbox back

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**How it showed.** Two testers of [bug 648's fix](bug-648-a-mailbox-that-could-not-be-mended.md) mended a wrong mailbox by a list of its own, and ran an older list again. The code went to the stranger, who voted.

**Cause.** `amendments.json` kept only the last row, and not which addition it came from. Three patches guessed from other signs whether a row was old, new or somebody else's: a reissue, a request's name, the number of cells that changed. Each left a hole.

**Fix.** Version 2 of the file keeps every row with its slot and its request, and every value that a cell has had. The guesses are gone, and `issuer/amendment.rs` has two cases:

- A row for a slot that is not on file is a new addition's, whether or not an earlier try was cut short. Under another name it inherits nothing from whoever had the id. Before, `3,Bob` had his code mailed to the revoked member 3.
- Any other row is a mend. It is refused whole if it has another name, or brings back a value that was replaced. `--overwrite` is the officer's word that it is right, and holds once for each request.

A letter from `add --out` now has the cells on file. It had the list's, so a repeat undid a clerk's change on paper.

**What we decided against.** Ignoring the old cell with a warning: an officer who means to change back would read exit code 0 and mail the wrong box. Taking a new `--request` as consent: some officers name every run.

**The migration** happens on reading. A file of 0.4.0 cannot tell an old list from a new mend, since both differ from its one row in the same way. So changing such a row takes `--overwrite`.
At first it took a row with only its id for no row, so that a repeat emptied a clerk's later address. We had replaced the very test that showed this. A tester of the fix found both, and the test is back.

**Cost.** That flag is also needed to mend a name. 0.4.0 cannot read the new file.

**What is left.** A desk with no name on file cannot tell a newcomer from a repeat: the board holds no names, and a repeat must give the same code at any desk.

**Tests.** The unit tests and a property test in `amendment.rs`. One in `amendments.rs` reads a file that the released 0.4.0 wrote. The cases `bug_725_*` and `bug_648_*`.
