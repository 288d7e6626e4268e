# Bug 872: filling in a first name wiped the member's row

2027-01-09. In force.

**Found** by a tester of the clients. The list had a surname and no first name, and a clerk filled that in. The member then got no mail, and a reissued code went into no letter.

**Cause.** The fix of [bug 801](bug-801-a-strangers-row-took-a-late-members-code.md) took each amended name that the list had lacked for a late member's whole name. `Ann` is not `Lee`, so the list's row passed for a stranger's.

**Fix.** Only a member whom an addition has filed can have a stranger's row. A part of the name that the list still leaves empty is not compared.

**Tests.** `a_name_that_is_filled_in_makes_no_stranger_of_the_lists_row`. The tester's script passes too.

**Cost.** A late member with only a first name on file is not told from a stranger who is listed with only a surname.
