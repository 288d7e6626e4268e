# Bug 843: a refused try accounted for another member's mark

2027-01-09. In force.

A tester of the repairs had a mark for paper refused, and then used its stub for another member at a desk whose log was not handed in. The report said that the logs and the board agree. Release 0.4.0 does the same.

**The cause.** Any line that began a mark with that stub counted, whatever became of it.

**The fix.** A refusal takes its beginning back. An act whose end names a slot accounts only for that slot, so a question that was asked twice leaves no spare line either.
An act that was cut short still accounts for any mark with its stub, since its member's id is sealed.

**The test.** `tests/cases/results/bug_843_a_refused_try_accounts_for_no_mark.py`.
