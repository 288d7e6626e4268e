# Bug 882: a changed member who left the list got a letter with no address

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**Found** by a tester of the clients. One member was moved, and another's mailbox was changed. The next export lacked both. `mail` exited with 0, and `reissue --out` voided their codes for letters with no address.

**Cause.** The fix of [bug 744](bug-744-members-with-no-row.md) took any amendment for a row on file. A move or a change of address files only some cells.

**Fix.** Only an addition's amendment stands in for a row. Release 0.4.0 noted each addition's id too, so its late members count.

**Test.** `tests/cases/help-desk/bug_882_*`.

**Cost.** Such a member's changed mailbox is not used until their row is back. The mailing says so, and exits with 3.
