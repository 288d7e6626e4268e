# Bug 891: a vote that lay far ahead turns off the guard of bug 881

2027-01-09. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md). The bug is fixed. What is called open below was so then.

A tester of [890's fix](bug-890-unready-in-a-third-federation.md) approved a vote 100 hours ahead, aborted it, and changed the bodies twice. A restored node was then ready, though it could not vote on the board with the roll. 0.4.0 has no such guard at all.

**The cause.** A node orders its federations by their registers' `begin_by_ms`. That is a deadline, so the first federation's register counts as the later one.

**No fix was tried.** A node would have to store the order in which it joined, in a form that outlasts a restore, and that changes the backup. It was the third fault in a row in this rule, after 881 and 890, so the next step is that design and no further special case.

**The expected failure** is `bug_891_*`.
