# Bug 872: filling in a first name wiped the member's row

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**Found** by a tester of the clients. The list had a surname and no first name, and a clerk filled that in. The member then got no mail, and a reissued code went into no letter.

**Cause.** The fix of [bug 801](bug-801-a-strangers-row-took-a-late-members-code.md) took each amended name that the list had lacked for a late member's whole name. `Ann` is not `Lee`, so the list's row passed for a stranger's.

**Fix.** Only a member whom an addition has filed can have a stranger's row. A name that a clerk has only filled in, where the list still has none, is not compared.

**Tests.** `a_name_that_is_filled_in_makes_no_stranger_of_the_lists_row`. The tester's script passes too.

**A regression,** from a tester of the fix. At first no name was compared where the list's cell was empty, so a stranger with only a surname got the code of a late member with only a first name (`tests/cases/help-desk/bug_872_*`).
It is now compared if an addition's row gave it, or if the desk has other cells of its own for the member.

**Cost.** Such a member's true row in the list is taken for a stranger's if it has only the other part of the name. The desk's own cells are then used, and a mailing warns.
