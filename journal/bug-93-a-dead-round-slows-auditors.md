# Bug 93: a retired round slows every auditor

2027-01-06. In force. Open.

**How it showed.** Days after its cutoff, an auditor of another round reads at 35 Mbit/s. Found by a tester of the operator's tools.

**Cause.** Any running round that is not sealed counts as open.

**State.** Not attempted yet. No round should count after its latest cutoff.

**Test.** `tests/known-issues/bug_93_a_retired_round_leaves_the_others_alone.py` is expected to fail.
