# Bug 723: a desk with no row voided a late member's code, and wrote a letter with no address

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**How it showed.** A tester of bug 616's fix added a member at one desk, and ran `reissue --out` at another.

**Cause.** A missing row stopped the command only for a member of the first roll. The map cannot tell a late member from a stranger, and a stranger must hold up no other row.

**Fix.** For an id with no row, the register is asked. Unless it says that there is no such member, nothing is changed. `mail --again` had put the same empty letter in the post, and refuses too.

**Cost.** One look-up for each missing row.

**Test.** The case `bug_723_*`.
