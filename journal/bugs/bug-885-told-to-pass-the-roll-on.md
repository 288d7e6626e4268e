# Bug 885: a restored node's operator was told to approve a successor that had never run

2027-01-09. In force.

**How it showed.** A tester of the operator's tools restored a node whose body had not decided on a change of bodies. `/readyz` said to approve the successor, which for a server that stays passes the roll on for good. It said the same of one that was called off.

**Cause.** That advice is for a register whose time to begin has come. A successor's has come as soon as it is proposed.

**Fix.** For a successor that lacks the roll, `/readyz` and `preflight` leave the decision to the body, and say how to remove one that is called off. The node stays unready. The tester proposed to pass it, but it has lost its journal there whether or not it had approved, so that would bring back [bug 867](bug-867-restores-while-a-successor-waits.md).

**Test.** `tests/cases/change-of-bodies/bug_885_*`, which failed before.
