# Bug 848: a round never opens if every node is restored after `approve_by`

2027-01-09. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md). What is called open below was so then. Fixed in part.

A reader of the tests noticed that 0.3.0 promised this up to the opening, and that its test was deleted with no expected failure. `bug_848_*` is that.

A board takes changes to the roll from `approve_by` on. Nodes that have all forgotten cannot tell that it took none, so beginning again could undo a revocation ([the rule](../a-board-with-a-change-never-begins-again.md)). No cure was tried. [A case with eleven nodes](bug-858-eleven-restored-nodes.md) covers the time before `approve_by`.

**Still open on 2027-01-10.** A round never opens if every node is restored after `approve_by`, before its board has run. Expected to fail: `bug_848_*`.
