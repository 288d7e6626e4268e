# Bug 52: a round's secret outlived its time

2027-01-06. Replaced by [events in place of clocks](../events-in-place-of-clocks.md). The bug is fixed. What is called open below was so then.

**How it showed.** A killed `restore` left a copy that `retire` missed. A clock that was fast at the end put off retiring by as much. A reviewer of the commands and the checker of the promises found them.

**The cause.** Only the secret's own file was destroyed, and `ended.json` kept a time in the future.

**The fix.** Retiring destroys every file in the round's `secrets`. A node that finds its noted ending in the future dates it anew, but only if T + 1 peers agree with its clock, and never before the
embargo's end. Otherwise a moment with a slow clock would shorten the week. The guide now says to destroy a folder that was moved aside.

**Tests.** `retiring_destroys_the_draft_that_a_killed_restore_left`, and `mended/bug_52_a_secret_is_destroyed_a_week_after_the_end.py`, which failed before the fix. Both finders' scripts pass.

At first the week then began anew, so a clock that stayed wrong for days kept the secret for as many more. The second check of the promises found that. Now a node notes with the ending how far its clock
may be ahead: by what most nodes' heartbeats show, or else by a jump that nobody has accepted. Once the clock is proved to have been fast, it takes that off. Neither figure can be too large through a late message.
`mended/bug_52_a_week_counts_from_the_end_by_the_older_clock.py` was the expected failure, and passes. `a_node_whose_clock_was_ahead_of_the_others_at_the_end_counts_the_week_from_their_time` has one fast node, and fails if the doubt is not taken off.

**The cost.** `ended.json` has a third field.

**What stays open.** If most clocks are fast from the nodes' start, the week begins when a node first runs with its clock right. Nothing that the nodes have seen says how long ago the round ended, and to guess
could destroy the secret early. `tests/known-issues/bug_52_a_week_counts_from_the_true_end.py` is expected to fail. And a clock that is put right only after the time that it noted keeps the secret longer by its error, which is then under a week.
