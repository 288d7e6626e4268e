# Bug 95: one command run as root keeps a round from retiring

2027-01-06. In force. Open.

**How it showed.** After `sudo parmix approve` the node cannot destroy the backup, and stops the round again and again. Found by a tester of the
operator's tools.

**Cause.** The command leaves files that the node's user cannot write, and a failure to retire ends the run.

**State.** Not attempted yet. Commands should refuse a folder that another user owns, and a failure to retire should stop nothing.

**Test.** `tests/known-issues/bug_95_a_command_run_as_root_does_no_harm.py` is expected to fail.
