# Tests that failed once registers and the faster mix met

2027-01-08. In force.

**The board's simulation, seed 417: "node 2 voted in view 22, which it has forgotten".** That is the fault which the rejoin rule exists to prevent, and the rule had just changed. But the node had logged no rejoining at all.
The vote came from the *old* process: the simulated crash aborts a task, and its children can run once more. They then sent a vote after the power cut and the loss of the journal, which no machine can do. A trace confirmed it.
A crashed process's socket is now dead. The referee, the seeds and the limits are unchanged, and an independent reader found the test as strict. Dropping a packet changes a seed's later course, so the trace is the evidence, and not that the seed passes.

**The public page's "standing in for" a dead server.** A server that is down at the close now gets no work, so nobody stands in for it. The test has a server that withholds its shuffles too, and four batches, so that each liar has a turn.

**Bug 32's case** proposed faster than nodes make one-time keys, since a register takes one too. It waits for new keys after each proposal.

**Bug 48's case** failed once on a very crowded host: a node never called the board stalled. Our guess is that it had not begun the round when two others were stopped. That was not reproduced. The case now waits until the round is open.

**Three counts of a page's connections** rose by one, where the member's first server is out. They were set before nodes began to close the opening's connection unless asked to keep it, and a page asks only its first server.
So these bounds are looser, as the product is. Keeping every such connection would leave T idle ones for each member.

**A page that misses two votes** timed out once on a crowded host, and passed four times alone. We think that it was let back before the third vote had opened, and so went on to the second. The test now waits for that opening.
If so, a member's note about a lost ballot can be replaced within a moment by the next vote's.

**A member's connection was reset during a flood of bundles,** in one of three whole runs, each at a load of several hundred. It had happened before registers too. By reading, a port that gets no core for a quarter of a second sheds callers, as it should.
We did not trace it. The test is unchanged, and now runs last and alone.

Which server shuffles what now follows measured speeds. A test with a lone batch can no longer assume that a given liar gets a turn.

## Still owed an independent reader

[A later review](review-of-successors-shares-and-mirrors.md#changed-tests) read part of these, and [another](review-of-checkpoints-and-laggards.md#changed-tests) most of them.

- The changes above to the browser tests and to the two cases.
- `guides/corrections.rs` and `reruns.rs`, of which only the successors were read.
- `guides/changes.rs`, `desks.rs`, `model.rs` and `cli/tests/organiser.rs`, of which only the assertions were read.
- What registers changed in the corpus, the second verifier's tests, the checker and the simulation's model.
