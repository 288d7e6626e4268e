# Bug 144: a clock that ran ahead destroyed a round's secret early

2027-01-06. In force. Fixed.

**How it showed.** A tester of the clocks saw a node retire its round on a jump that nobody had accepted. The checker of the promises did it with one clock that was 30 days ahead for 3 s. Forged time could so end the week in which a lost part of the record can be mended.

**The cause.** The seal and the end of an embargo waited for the older clock, but retiring went by the time of day alone.

**The fix.** A node takes off its jump, or its lead on most nodes' clocks if that is greater, before it asks whether the week is over.

**Tests.** `a_jump_of_the_clocks_destroys_no_secret_until_the_operators_accept_it` and `a_node_that_starts_with_a_clock_ahead_of_the_others_keeps_its_secret` fail without the fix.

**The cost.** If most clocks are rightly put forward under running nodes, the secret is kept longer by as much, unless operators act. Only the log says so, since status shows no jump after the end.
Time that most machines have from their start is still believed ([bug 56](bug-56-forged-time.md)).
