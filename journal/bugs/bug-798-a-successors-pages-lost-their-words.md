# Bug 798: a successor's pages lost the organiser's translations

2027-01-09. In force.

**How it showed.** A tester of the fix of bug 776 changed the bodies. The new pages had their buttons in English.

**Cause.** A later vote's plan names no `words`, since it uses the first vote's pages. A successor needs pages of its own.

**Fix.** Those take the words of the first vote's pages, for each language that the plan has none for.

**Test.** `tests/cases/change-of-bodies/bug_798_*`.

**Cost.** A sentence that the earlier pages did not have stays in English, until the plan names a translation.
