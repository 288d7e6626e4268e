# Bug 846: a node that missed a corrected list keeps the replaced round

2027-01-09. Replaced by [membership runs a board](../membership-runs-a-board.md), which mends the bug. What is called open below was so then.

A tester of the repairs kept a server down while the list was corrected, and had the others remove the old register. The server then listed the old round as approved, and stayed unready. Its secret is destroyed, and no ballot is at risk.

A node learns of a withdrawal only from that board, which nobody runs any more. Its peers' news says that the key is retired, but not why, and a round that was aborted with receipts must stay listed. The cure is news that says how a round ended, which was not built. `bug_846_*` shows it, as an expected failure.

A smaller cure was weighed: to hide a round that is replaced and whose key is retired, and to ask no quorum of its register. But a node that is merely behind on a board that still runs looks the same. It would be ready without an aborted round's record, which is how restores in turn lost records in [bug 818](bug-818-sent-to-a-declined-register.md).
