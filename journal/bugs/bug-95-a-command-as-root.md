# Bug 95: one command run as root kept a round from retiring

2027-01-06. In force. Fixed.

**How it showed.** After `sudo parmix approve` the node could not destroy the backup, and stopped the round again and again. After root's `restore`, a round was called retired and kept its secret.
A tester of the operator's tools found it.

**The cause.** Root's commands left files that the node's user could not touch, and a failure to retire ended the round's run.

**The fix.** Whatever reads the node's key or changes its rounds refuses any user but the owner of `secrets` (`Folder::check_owner`). A failure to retire is logged, and tried again each minute.
`parmix rounds` says "NOT retired" until the round's `secrets` is seen to be empty.

**Test.** `tests/cases/operators/bug_95_a_command_run_as_root_does_no_harm.py` failed before the fix. The tester's script passes.

**The cost.** Root needs `sudo -u parmix` even for `rounds` and `preflight`.
