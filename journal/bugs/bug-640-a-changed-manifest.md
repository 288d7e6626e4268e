# Bug 640: a changed manifest crashed the audit page

2027-01-09. In force.

A tester of the results changed one letter of a field's name in a saved record. The page said "Something went wrong".

**The cause.** A register's page takes the round from the record's own manifest, after a loose check in TypeScript. The verifier expected every manifest to parse, and panicked.

**The fix.** The verifier's estimate now answers that it refuses the manifest. The page then judges the record as a copy of the chosen round's, which fails.
We did not catch the crash in the page: a lack of memory looks the same, and would have had a sound record called a bad copy.

**The test.** `tests/cases/pages/bug_640_*`. The fix costs nothing.
