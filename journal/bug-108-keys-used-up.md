# Bug 108: eight lost proposals use up every one-time key

2027-01-06. In force. Open.

**How it showed.** With all nodes running, `propose` says that too few servers have a key. By the code that lasts for half a year. Found by a tester
of the operator's tools.

**Cause.** The organiser counts a key as taken once it is in a proposal. A node that never heard of that goes on offering the same eight.

**State.** Not attempted yet. `propose` should tell the nodes of the proposals that they missed.

**Test.** `tests/known-issues/bug_108_a_healthy_federation_takes_a_round.py` is expected to fail.
