# Bug 1367: a restarted server that does not mix

2027-01-10. In force. Fixed.

**Who found it.** A tester of 2.4 million ballots on separate machines.

**How it showed.** A sound server that restarted in the closing period did no part of the mix. It was ready 0.1 s before the seal. The others did its share, and the result was right.

**Cause.** Our guess was right: its `Speed` missed the seal. In the simulation, a server that comes back a second after the cutoff makes none of 288 shuffles. Four things kept it idle:

- The routes give no seat to a server with no stated speed, since it is probably dead.
- Only a server with a measured rate can be [handed a seat](../handing-over-seats.md), and one with no seat has nothing to measure.
- Nobody hands over a seat unless it is behind the (T+1)th server. So one idle server among eight even ones would get nothing.
- A server that started after the seal never tried its own speed. It then fetched no hints either.

We saw the third only when mending the second changed nothing.

**Fix.** Such a server tries its speed, and until it has a measured rate it announces the one that this speed gives the median server. The others may hand it seats until it would end as late as they do.
In the simulation it then makes 28 shuffles, where an even share is 32. None is made twice, and the round takes 37.4 s for 38.8.

The rule of the (T+1)th stays for every server that stated a speed. A liar gains nothing by stating none: rates count for twice the usual one at most, as stated speeds do.

We did not let a `Speed` come after the seal. That would change which records are valid, and every route in mid-mix.

**What it costs.** A seat that moves needs a download, and one statement on the board.

**Which test shows it.** `a_server_that_comes_back_too_late_to_state_its_speed_is_given_seats`, in the simulation. No test covers the trial after the seal, since the simulation is given its speeds.

**What is left.** Seats move only in batches that are decrypted, with two batches or more for each server, and not over thin links. In other rounds, a server that was away for the whole closing period is still only a stand-in.
