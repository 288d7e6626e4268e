# Bug 849: `forget` destroyed the codes after an `invite` that had written none

2027-01-09. In force.

**Found** by a tester of the clients, whose `invite` met a full disk. After `forget`, no member could get a first code.

**Cause.** The note that codes may be out is written before the first letter, and `forget` took it to mean that the letters were made.

**Fix.** A second file says that `invite` has not finished. While it is there and a vote is left, `forget` refuses, and names the way out. A missing mail merge could not serve, since an officer may have moved it to the printer.

**Test.** `the_letters_secret_outlasts_an_invite_that_failed`.
