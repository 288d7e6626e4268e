# Bug 93: a retired round slowed every auditor

2027-01-06. In force. Fixed.

**How it showed.** Days after the cutoff of a round that never opened, an auditor of another round read at 35 Mbit/s. A tester of the operator's tools found it.

**The cause.** Any running round that was not sealed counted as open.

**The fix.** A round holds back readers for at most two hours after its present cutoff, or after its embargo (`Served::need`). An extension makes it count again.

**Test.** `tests/cases/operators/bug_93_a_retired_round_leaves_the_others_alone.py` failed before the fix. The tester's script passes.

**The cost.** A drain or a mix that is over two hours late no longer has the link to itself.
