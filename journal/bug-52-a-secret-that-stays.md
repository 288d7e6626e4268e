# Bug 52: a round's secret outlived its time

2027-01-06. In force. Fixed in part.

**How it showed.** A killed `restore` left a copy that `retire` missed. A clock that was fast at the end put off retiring by as much. A reviewer of the commands and the checker of the promises found them.

**The cause.** Only the secret's own file was destroyed, and `ended.json` kept a time in the future.

**The fix.** Retiring destroys every file in the round's `secrets`. A node that finds its noted ending in the future dates it anew, but only if T + 1 peers agree with its clock, and never before the
embargo's end. Otherwise a moment with a slow clock would shorten the week. The guide now says to destroy a folder that was moved aside.

**Tests.** `retiring_destroys_the_draft_that_a_killed_restore_left`, and `mended/bug_52_a_secret_is_destroyed_a_week_after_the_end.py`, which failed before the fix. Both finders' scripts pass.

**The cost.** None.

**What stays open.** The week begins when the node first runs with its clock right and its peers in reach, so a clock that stays wrong for days keeps the secret for as many more. The second check of the
promises found that. Dating the end by the peers' clocks was not tried: a node keeps their last readings without their age, and old ones would destroy the secret early.
`tests/known-issues/bug_52_a_week_counts_from_the_true_end.py` is expected to fail.
