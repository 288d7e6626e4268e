# Bug 852: a no to `approve` undid the removal of a register

2027-01-09. In force.

**How it showed.** A tester of the third fixes gave `approve` the id of a removed register, and answered no. The register was a proposal again, and the node fetched its roll.

**Cause.** A removed register has no file to show, so `approve` brought it back before it asked anything.

**Fix.** Bringing it back has a question of its own. We did not remove it again after a no, since Ctrl-C would skip that, and a proposal that came meanwhile would lose its register. Nor does one early yes cover both steps: for a successor it would pass the roll on unread.

**Test.** `tests/cases/operators/bug_852_*`, which failed before. The cases of 591 and 803 now say yes twice.

**Cost.** One more question.
