# Bug 123: a node that was stopped logged a panic

2027-01-06. In force. Fixed.

**How it showed.** After SIGTERM with a reader connected, about one stop in a hundred logged a panic. Nothing was lost. The checker of the promises found it.

**The cause.** The public port's runtimes were shut down one after another. A reader's connection keeps a timer of the runtime that accepted it, and polled that after its end.

**The fix.** Those runtimes are not shut down. They end with the process.

**Test.** `tests/cases/operators/bug_123_a_node_stops_without_a_panic.py` failed within seconds before the fix, three times of three. The checker's script passes.

**The cost.** None.
