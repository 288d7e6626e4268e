# Bug 847: a look-up by the specification of 0.4.0 was refused

2027-01-09. In force.

**Found** by a tester of the upgrade. [Bug 722's fix](bug-722-two-desks-two-spellings.md) demanded three pseudonyms, on purpose.

**Fix.** A server answers for as many as it is given, up to three.

**Test.** The case in `tests/cases`.

**Cost.** Nothing stops a desk of 0.4.0 any more. It does not see a late member with signs in their id whom a newer desk added, so all desks must be upgraded together.
