# Bug 797: a late auditor timed out on dropped early work

2027-01-09. In force.

**How it showed.** A review of the early seal found it by reading.

**Cause.** A follower asks for the blobs of early work until it has read the seal that drops it. Nodes have deleted them, so on a long board its patience ran out first.

**Fix.** A blob that cannot be had is asked for again for as long as the follower has not read the seal. The wait for the board has its own limit.

**Test.** `dropped_early_work_does_not_end_a_follower_that_is_still_reading_the_board`.

**Its sibling is no bug.** A follower that hears of a remix with no height does wait for the earlier record, but only until the next result, before which there is nothing else to verify. `a_follower_that_heard_of_a_remix_with_no_height_starts_again_at_the_next_result` pins that.
