# Bug 48: a round that cannot end does not say so

2027-01-06. In force. Open.

**How it showed.** After five lost journals nobody can finish or abort the round, and `finish` waits for ever. Found by the checker of the promises.

**Cause.** Going on would be unsafe, and no command or page acts on the operators' notices of giving up.

**State.** Not attempted yet. They should say "given up" on fresh notices from a majority of the servers.

**Test.** `tests/known-issues/bug_48_a_round_that_cannot_end_says_so.py` is expected to fail.
