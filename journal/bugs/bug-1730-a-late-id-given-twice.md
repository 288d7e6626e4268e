# Bug 1730: a late id that a lost desk had given twice sent a code to its first holder

2027-01-10. In force. Fixed.

**Found** by a tester of [the notes of writes](../notes-of-writes.md) and the repairs beside them. The backup had no row for the id, and took the export's.

**Cause.** A second addition put only an existing row in doubt.

**Fix.** The members' list files no first row for a late id that has had two slots. `import --list` does.

**Cost.** That also holds for a late member whom the lost copy had only moved.

**Tests.** `bug_1730_*` in `tests/cases`.
