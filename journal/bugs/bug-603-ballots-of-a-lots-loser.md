# Bug 603: a Scottish count with a reserved seat elected the wrong person

2027-01-09. In force.

**Found** by a tester of the results. Two seats, one reserved for Di or Ed. The ballots are 2 Ann then Ed, 2 Bo then Ed, and 1 Di. Ed must win whichever way the lot falls between Ann and Bo, and Di won.

**Cause.** `elect` excluded the lot's loser, but the stage asked only whether `pass_over` had excluded anyone. So it also excluded the lowest, by votes that lacked the loser's ballots.
The second verifier did the same, and spec 4.2 could be read as allowing it.

**Fix.** Any exclusion for want of a seat makes a stage of its own, in both counters and in the specification. That also parts those ballots from a surplus, with which they used to move.
Winners are not in the record, so old records are counted by the mended rule too.

**Tests,** in `crates/stv/tests/rulebook.rs`: that election, and a model that counts as an officer would and finds reserved seats by listing every lawful council.
The model shares no code with the counters, but its author had read them. It agrees on 10,000 seeded elections, and on all of four candidates, two preferences, one category and at most one withdrawal,
up to three ballots in CI and six with `STV_BALLOTS=6`. Longer rankings are only sampled.

The 150 random elections in `vectors/rulebook.json` kept their winners, which is why they never showed this. It has gained 150 in which the leaders have about a quota each.

**Cost.** An old record with such a tie can now show another winner than was declared.
