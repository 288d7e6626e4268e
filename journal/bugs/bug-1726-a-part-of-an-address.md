# Bug 1726: a part of a postal address lifted the hold on all of it

2027-01-10. In force. Fixed.

**Found** by a tester of [the notes of writes](../notes-of-writes.md) and the repairs beside them. `amend --set postcode=…` sent a letter to the replaced street.

**Cause.** Any column of the address counted.

**Fix.** An amendment takes the place of a lost address only if it gives each line that is not empty.

**Tests.** `bug_1726_*` in `tests/cases`.
