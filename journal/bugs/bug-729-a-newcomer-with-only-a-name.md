# Bug 729: a newcomer with only a name got a late member's code

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**How it showed.** A tester of bug 648's repair added `11,Ann Lee`, and later `11,Bob Berg`. The second was taken for a repeat with a mended name, and Bob's letter had Ann's code. 0.4.0 does the same.

**Cause.** The guard wanted the name and one more cell to change, so that a name could be mended.

**Fix.** By [the new design](bug-725-an-old-list-brought-a-mailbox-back.md), any other name for a slot that is on file is refused, and gets no code.

**Cost.** Mending a name by command takes `--overwrite`.

**Tests.** `another_person_gets_neither_a_members_row_nor_a_revoked_members_address`, and the case `bug_729_*`.
