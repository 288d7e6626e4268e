# Bug 715: a replaced round kept a restored node unready

2027-01-09. In force.

**How it showed.** A tester of the operator's tools restored a node during a correction of the list. A late body passed the old proposal on, and `/readyz` asked for a backup that never existed.

**Cause.** The survey of missing secrets did not ask whether a proposal was replaced.

**Fix.** It leaves out a round whose correction this operator or a board has approved. The organiser's word is not enough: a late correction may never replace a round that is open.

**Test.** `tests/cases/restores/bug_715_…`.

**Cost.** None.
