# Bug 1367: a restarted server that does not mix

2027-01-10. In force. Open.

**Who found it.** A tester of 2.4 million ballots on separate machines.

**How it shows.** A sound server that restarted in the closing period once did no part of the mix.

The others did its share, and the result was right.

**Cause.** We guess that its `Speed` missed the board.

**Left to try.** Reproduce it in the simulation.

**No test shows it.** It was seen once.
