# Bug 109: a correction that nobody approved destroyed the secrets of an open round

2027-01-06. Replaced by [founding-a-register](../founding-a-register.md).

A tester of the operator's tools proposed a correction after the opening. Three servers that had yet to approve the open round removed it, and one dead witness then stopped the vote.

**Cause.** An unapproved round gave way to any proposal that named it.

**Fix.** It gives way only if its manifest shows that it has not opened, by a clock that the peers do not contradict. A tester of this fix found that a slow clock still removed it. Without the manifest it waits until that comes,
or the correction is approved on this node. It also gives way when more than eight proposals wait, so that an organiser cannot fill the disk.

Since [bug 116](bug-116-a-correction-before-the-opening.md), a round that has not opened waits for the correction's approval too.

**Tests.** `a_correction_leaves_a_round_that_has_opened_for_a_latecomer_to_approve` and `a_date_in_the_past_does_not_let_a_correction_remove_a_round_that_has_opened`.
Run again, the first case's latecomers approve, and the vote survives the witness.

**Cost.** A node that was down may list a replaced proposal for longer.
