# Bug 914: a log that nobody read stopped a node

2027-01-10. In force. Fixed.

**The problem.** Each thread wrote its lines straight to standard error. After Ctrl-S in the terminal, or with a full pipe, the node stopped at its next line, while `/healthz` still answered. If the board needed that node, there was no result.

**The fix.** Lines go through a queue of 4,096 to a thread of their own. When it is full they are dropped, and once the reader has caught up the log says how many. A node that ends waits up to a second for its last lines.

| option | why not |
|---|---|
| Make standard error non-blocking | The flag belongs to the open file, which the operator's shell shares, and a line could be cut in half |
| `tracing-appender` | Not tried. The notice of dropped lines would be ours all the same, and the whole writer is 60 lines |

**The cost.** A node that is killed can lose the lines that were still in the queue. A panic's own message, and `--events`, still go straight out.

**Tests.** `a_log_that_nobody_reads_drops_lines_…`, and `bug_914_…` on real nodes.
