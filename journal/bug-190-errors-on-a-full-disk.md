# Bug 190: a command that cannot write its errors exits with 101

2027-01-07. In force. Open.

**How it showed.** A tester of the clients made system calls fail under `submit`, `verify` and `fetch`. Of 429 such faults, 29 ended in a panic and one in an abort, where P64 promises an exit code from 0 to 5.
None gave a false success or a false "wrong", and running the command again always worked. The checker of the promises repeated it with `2>/dev/full`.

**The cause** of that case is that `eprintln!` panics if the write fails. The other faults were not traced.

**Why it is open.** It was confirmed in the last check before the release. No fix was tried.

**The test.** `tests/known-issues/bug_190_a_full_disk_under_the_errors_keeps_the_exit_code.py` is expected to fail.
