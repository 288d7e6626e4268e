# Bug 595: the chair was told that a call or a close was refused, and it took effect

2027-01-09. In force.

**How it showed.** A tester of a round's life paused two nodes while the act's block was being voted on. The servers signed `too-late`, and the block became final when the two went on.

**Cause.** That refusal rested on the clock alone.

**Fix.** No server signs it. A late act gets "try again", and still no vote. The chair is told that the act may yet take effect, and that repeating it is safe.

**What was weighed.** A server could refuse only if it has never voted for the act. But T + 1 such refusals block no quorum, and the votes would have to outlast a restart. A later final block would settle it, but an idle board makes none, and a leader dates its block as it likes.

**Test.** `a_late_call_is_not_refused_while_its_block_may_yet_become_final`. Two assertions in the chair's tests expected the refusal, and now expect "try again".

**Cost.** A chair whose clock is behind waits 20 s for that advice, where the refusal came at once.
