# Bug 833: a silent board suppressed the warning about paper ballots

2027-01-09. In force.

**Found** by reading. A corrected list founds a new register, where the old marks do not hold. `propose` warned of that only if the old board answered.

**Fix.** A silent board counts as having marks, if its round took paper and it has had time to begin.

**Test.** The case in `tests/cases`, which was written after the fix.
