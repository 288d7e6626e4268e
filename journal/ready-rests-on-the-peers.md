# Ready rests on what the peers name

2027-01-10. In force.

**The problem.** Operators restore one node after another on the word of `/readyz`. It said "ready" whenever no known trouble was seen, so each new way of holding nothing was a new bug ([1387](bugs/bug-1387-ready-with-nothing.md)).

| option | why, or why not |
|---|---|
| A trouble for each failure: a full disk, a broken transfer, a refused proposal | The next cause would be missed again. |
| Keep the mark `restored` until all that any peer names is stored | One liar could keep a node unready for good, and it covers only restores. |
| **Be unready while T + 1 servers take part in something that this node lacks** | Chosen. It needs no cause, holds for a node that was never restored, and liars alone cannot bring it about. |
| Be unready at each start until a quorum has answered | Not built. A node with a board in use is so already. One that only serves old records would be unready for good once the others have left. |

These were weighed by reading. The simulation of a node's life tries a ready server without each thing that its peers hold, and with liars who name everything.

**The log** repeats each reason that lasts for two seconds. Making the plan reads the whole folder, so a node does that only when a board's trouble changes, or twice a minute. We first meant to do it every second.

**A wrong guess.** The news' comparison of clocks was ready to use as it was, we thought. But it counted a slow answer as a difference, and a single peer as most. As a metric that was harmless, and as a reason to be unready it was not.
