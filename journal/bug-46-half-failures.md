# Bug 46: receipts are slow when three nodes half fail

2027-01-06. In force. Open.

Three nodes at a time stutter, run slowly or lose some links. Receipts then took 1.3 to 1.9 s at p99 and up to 3.1 s, where 1 s and 2 s are promised. That was in three runs of three on twelve cores,
and one of two on 32. The checker of the promises found it. No ballot was lost.

A later check found it worse. With 10 to 40 ms of delay, and three neighbouring servers that drop every full-size packet, receipts took 5.2 and 6.0 s at p99 in two runs of two on quiet cores.

We have not looked for the cause. `tests/known-issues/timed/bug_46_receipts_come_soon_with_three_half_failures.py` plays the same faults.
