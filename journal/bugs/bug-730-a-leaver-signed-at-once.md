# Bug 730: a body that left could pass the roll to a board that never started

2027-01-09. In force.

**How it showed.** [Bug 500](bug-500-a-roll-passed-to-a-board-that-cannot-start.md) left it open, and a reader of the journal listed it. `parmix hand-over` signed at once, whether or not any new body had approved.

**Cause.** A body that leaves hears no news of the new federation.

**Fix.** The command asks the successor's nodes at their public addresses, after the operator's yes. It signs only if a quorum of them, with M − T servers, has approved the successor. That is the rule of the servers that stay.

**Test.** `two_bodies_are_replaced_and_every_code_and_change_stays_in_force`.

**Cost.** The new nodes must be up when a leaver agrees. Their answers rest on TLS, and are not signed. A newcomer that lies is [bug 731](bug-731-a-newcomer-that-stays-away.md).
