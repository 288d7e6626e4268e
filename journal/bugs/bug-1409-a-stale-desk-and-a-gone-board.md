# Bug 1409: a stale desk and a board that is gone

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** With the old nodes gone, a stale copy of the desk that takes over is not told that it is stale.

Codes can then go to replaced addresses. If all but three old servers have lost the board, no `take-over` is even asked for.

**Cause.** Nothing but the board knows the desk's serial.

**Left to try.** Have the old nodes hold the desk's serial against their own.

**No test shows it.** None has been written yet.
