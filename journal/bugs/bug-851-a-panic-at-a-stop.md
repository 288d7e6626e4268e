# Bug 851: a node could panic as it stopped

2027-01-09. In force.

The checker's small federation failed once on a crowded host: a node that had been told to stop logged "A Tokio 1.x context was found, but it is being shutdown". Nothing was lost, since a node is safe to kill.

**The cause.** The node shut its inner runtime down without waiting. A task that was reading the operator's approvals, in `block_in_place`, then came back and set a timer.
The port's two runtimes had met the same fault, and only they had been mended.

**The fix.** No runtime is shut down, and the process simply ends. The folder's lock is kept until then, since those tasks may still write.

**The test.** `a_task_that_blocks_through_a_stop_can_still_set_a_timer`. We did not bring the race about again on real nodes.
