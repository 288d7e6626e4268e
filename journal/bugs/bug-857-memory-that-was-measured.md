# Bug 857: `preflight` passed less memory than was measured at 12 million

2027-01-09. In force.

**How it showed.** A reader of the journal listed it as K88. The guide asks for a machine of 3 GB at 12 million ballots, and `preflight` passed one of 2.

**Cause.** Its estimate of the peak shrinks with the budget, as the caches do. No server has [played that size](../twelve-million.md) with under 2 GiB.

**Fix.** It warns below 2 GiB for the node at 12 million ballots or more, and in proportion for fewer. That asks nothing more at 2.4 million. It is no failure, since less is unmeasured and not known to be too little. Adding the whole roll to the estimate would ask for over 3 GiB, though servers with 2 did their part.

**Test.** `twelve_million_ballots_ask_for_the_memory_that_was_measured_to_be_enough`, which fails without the fix.

**Not done.** No round of that size was played for this. None has passed with every node held to 2 GiB, as the known issues say.
