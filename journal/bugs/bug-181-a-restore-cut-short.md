# Bug 181: a `restore` that was cut short could not be run again

2027-01-07. In force. Fixed.

**How it showed.** After a kill or a full disk at 20 of 79 points, `restore` said that the folder "is not empty; keys are never overwritten", though it held no key,
and the service needs that very path. A tester of the operator's tools found it.

**The cause.** `restore` writes `public.json` and `node.toml` before the key, and took only a folder that is empty or has a key.

**The fix.** It also takes a folder that holds nothing but what this restore writes first: this node's `public.json`, the backup's very settings, and unfinished drafts,
which it leaves alone. Any other file, also in `secrets`, is refused as before, so no key is overwritten.

`init` and `federation` are unchanged. They draw a new key each time, which nobody has yet, so a folder that they left unfinished can be deleted.
After a killed `retire --remove`, a second one finds the round removed already, and the running node clears what is left.

**Tests.** `a_restore_that_was_cut_short_can_be_run_again_and_overwrites_nothing_else` failed before the fix.

**The cost.** None.
