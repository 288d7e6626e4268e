# Bug 46: receipts are slow when three nodes half fail

2027-01-06. In force. Fixed.

**How it showed.** Three nodes at a time stuttered, ran slowly or lost some links. Receipts took 1.3 to 1.9 s at p99 and up to 3.1 s, where 1 s and 2 s are promised. With 10 to 40 ms of delay, and
three servers that dropped every full-size packet, they took 6 s. The checker of the promises found both. No ballot was lost.

**The causes.** All are in the pacemaker, and each made the timeout several times too long, or wasted it.

1. The timeout doubled when more leaders had failed than can be faulty. That counted nodes that had long recovered and not yet had a trial, so each new fault doubled it.
2. A leader whom some nodes skipped counted as failed at the others. So healthy nodes were never forgiven, and kept the faulty ones from being skipped.
3. When four nodes had skipped a view, the rest still waited out their timeout, for a block that could get no quorum.
4. Key generation's large blocks lengthened the timeout, and the board then rested with it until the first ballots. In the simulation, three bad leaders in a row then cost 1 + 1.5 + 2.25 s.

**The fix.** Only failures within one rotation count towards doubling. A leader fails only if it had half its time. A node votes to nullify at once when too few are left to notarize.
After a rest of 5 s, the timeout goes by the last small blocks again. All this changes only when a node votes to nullify, which is always safe.

**Tests.** `three_nodes_that_half_fail_hold_entries_up_for_less_than_a_second` took up to 2.9 s before, and 0.8 s now.
`large_blocks_before_a_lull_do_not_make_three_bad_leaders_cost_more_after_it` shows the fourth cause. `tests/cases/timed/bug_46_receipts_come_soon_with_three_half_failures.py` plays the first
case with real processes: on four crowded cores, 0.56 s at p99 and 0.85 s at most. The second case gave 0.99 s and 1.2 s there, in one run, which leaves no margin.

**The cost.** On a thin link, the first large block after a rest may miss a few views while the timeout grows again.
