# Bug 1432: liars who are just in time

2027-01-10. In force. Open.

**Who found it.** A review of the scheduler.

**How it shows.** Liars who are always just in time, or who drip their pieces, make the mix several times as long.

Strangers who read much slow it too.

**Cause.** A server is replaced only when it is late.

**Left to try.** Untried. [The scheduler](../one-scheduler.md#liars-who-are-just-in-time) has the figures.

**No test shows it.** None has been written yet.
