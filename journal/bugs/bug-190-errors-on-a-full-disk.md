# Bug 190: a command that cannot write its errors exits with 101

2027-01-07. In force. Fixed on 2027-01-08, as far as it was traced.

**How it showed.** A tester of the clients made system calls fail under `submit`, `verify` and `fetch`. Of 429 such faults, 29 ended in a panic and one in an abort, where P64 promises an exit code from 0 to 5.
None gave a false success or a false "wrong", and running the command again always worked. The checker of the promises repeated it with `2>/dev/full`.

**The cause** of that case is that `eprintln!` panics if the write fails. The other faults were not traced.

**Fix.** `cli/main.rs` defines `eprint!` and `eprintln!` for the whole command, so that they ignore a failed write. A new name would have meant 60 edits, and the next
`eprintln!` would have brought the bug back. A node's log no longer reports its own failed writes to the same place. The other faults are still not traced.

**The test.** `a_command_that_cannot_write_its_error_keeps_its_exit_code` in `cli/tests/organiser.rs`.
