# Bug 802: saving the list again undid a desk's change of address

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**Found** by a tester of the clients. Excel dropped a postcode's zero, an export wrote a mailbox in lower case, and another called its column "E-mail". Each brought the old address back, and a new code went there.

**Cause.** Any other bytes in the list's cell counted as a later mend. An amendment under a heading that the list had lost was ignored.

**Fix.** A cell that only respells the replaced one is no mend. In a mailbox only case and spaces are ignored, since a dot there can be the mend. A lost heading's amendment goes to the column that is spelt alike, or that has the replaced cell.

**Tests.** `a_list_that_is_saved_in_another_spelling_undoes_no_change`, and the tester's case in `tests/cases`.

**Cost.** A late member has no cell in the list by which to follow a column that gets a wholly new heading. That cell is then empty, so their code goes to no wrong address.
