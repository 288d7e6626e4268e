# Bug 188: a starting node's status vouched for an old state

2027-01-07. In force. Fixed.

**How it showed.** The checker of the promises restarted a node of a published round 60 times. Of 12,330 answers to `/v1/status`, 27 said `ready` and `caught_up` beside an old phase and turnout,
such as intake with 102 of 153 ballots. Nothing was lost, and the next answer was right.

**Cause.** The status took its snapshot of the ledger first, and asked afterwards whether the node had caught up. The replay of the blocks could end in between.
The gap was wide only on a server without the round's secret, which looks at its disk there to see whether the round is retired.

**Fix.** The status asks once, before it takes the snapshot. A node that catches up meanwhile gives one more answer that says "not caught up".

**Siblings.** None was found by reading. The handlers of ballots, look-ups, changes, the key and the record ask first, and so do the front page and the test of whether a secret may be destroyed.
The overview and the metrics are made from the status. `/readyz` looks for troubles before it asks, but shows nothing of the round's state.

**Test.** `tests/cases/public-port/bug_188_a_status_vouches_for_no_old_state.py` holds up that look at the disk until the node has caught up, so nothing in it depends on winning a race.
The checker's 60 restarts now give no stale status in 13,922 answers.

**Cost.** None.
