# Bug 751: a checkpoint could be written into a register's next run

2027-01-09. In force.

**How it showed.** A reader of the code found it.

**Cause.** Nothing waited for the thread that saves checkpoints.

**Fix.** A register that stops waits for that thread, after its board has stopped.

**Test.** `tests/cases/timed/bug_751_…` holds the thread's rename up with `strace`, and removes the register meanwhile. A checkpoint is checked before it is believed, so at worst it cost a replay.

**Cost.** A stop can take one checkpoint's syncs longer.
