# Bug 128: after a change of federation a replaced round stayed

2027-01-06. Replaced by [founding-a-register](../founding-a-register.md).

**How it showed.** With one server down, the old bodies refused a correction for a key that was taken, and a new body stored it. The next correction was approved, and the first round
opened beside it. Found by a tester of the issuers' tools.

**Cause.** For an absent node the organiser took a key from its first `public.json`, which a round of the earlier federation had used. And a proposal counted as refused only if no node
held it, so the next one named a round that the old bodies had never stored, where their chain of corrections ended.

**Fix.** Keys that T+1 nodes still list come first. A proposal also counts as refused if so many refuse it that it can have no quorum.

**Test.** `tests/cases/proposals/bug_128_a_refused_correction_leaves_no_round_behind.py`.

**Cost.** None.
