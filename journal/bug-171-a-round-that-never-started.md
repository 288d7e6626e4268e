# Bug 171: a replaced round that never started stopped its correction's changes

2027-01-06. In force. Fixed.

**How it showed.** A tester of [bug 64's fix](bug-64-correction-undoes-changes.md) had some bodies approve a round, too few to start it, and corrected it after its opening time. With six such bodies, or two and three other
nodes down, the correction could revoke nobody. No abort could end the old round, since its board had no quorum.

**Cause.** `approve` removed a replaced round only before its opening time. After that the node ran it for good, and listed it as a rival.

**Fix.** A round without a key has not opened, whatever the time. `approve` removes it too, if seven of eleven nodes say that they do not run it or have no key, none shows a certified key, and no block on this node's
own disk announces one. A key is on the disks of a quorum, so false or stale answers cannot take a round that has one from any node of that quorum.

Leaving a round without a key out of `rivals` was rejected: it could get its key later, and be kept without the correction's changes.

**Its limit.** A body that approves while fewer than seven nodes answer keeps the old round, until seven others have removed it. If that stops a change, the message names the node and the `retire` command that mends it.

**Test.** `a_replaced_round_that_never_started_stops_no_change` fails without the fix.

**Cost.** Approving a correction of a round whose opening time has passed asks every node first. A round that is still making its key just then is removed, as it would have been before its opening time.
