# Bug 490: a finished round with one rotten page gave no receipts while anyone asked

2027-01-08. In force.

A store that meets a damaged page answers nothing more, and sets off an alarm. Only a running round watched that alarm. That was nearly harmless while a finished round
was replayed into fresh files at each load. But it now [resumes](../resuming-a-round.md) from files that may have lain on the disk for months, and a start reads only their last pages.

So one member's look-up silenced the store, and every later look-up got 503. The round would have been loaded anew once nobody read it, but a member who is told to try again keeps it in memory.
With 2.4 million ballots it needed 40 minutes without a reader. No answer was wrong, and nothing was lost.

We found it by reading, and then zeroed 64 bytes of `places` on nine servers. None gave a receipt in the next minute.

Each store is now watched by its owner for as long as that runs: the inputs by their round, finished or not, and the roll by its register. The roll had the same gap, since nobody watched it between rounds.
A finished round is served again ten seconds after the damage shows, plus one replay.

The test is `a_finished_round_whose_files_have_rotted_is_served_again_to_those_who_keep_asking`.
