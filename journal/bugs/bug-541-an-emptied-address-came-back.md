# Bug 541: a code could go to an address that the list had dropped

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**How it showed.** We found it by reading [bug 482's fix](bug-482-a-mended-address-was-ignored.md). A desk changes a member's address, and the organisation later empties that cell in its list. The desk's address stayed on file.

**Cause.** An empty cell always gave way to an amendment, since a late member has no row.

**Fix.** It now gives way only if it was empty when the amendment was made, or the member was added by command.

**What is left.** A cell that changes, and then returns to its old value, brings the desk's address back. Nothing sees the list in between.

**Test.** `a_cell_that_the_list_has_emptied_stays_empty`.

Two smaller bugs were fixed with it:

- 542: bug 483's fix knew only the code 5.1.1. The same refusal with 4.1.1 was still taken for the server's fault.
- 543: a body that approved a correction on a new register after it had started kept the old round and its secret, if the old register had never started.
