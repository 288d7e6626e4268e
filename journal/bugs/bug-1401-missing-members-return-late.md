# Bug 1401: missing members who return after the wait

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** Members who are cut off together lose their ballots if they return after the servers' wait.

Each missing member beyond three buys a twentieth of `auto_extend`: 4.5 minutes by default, or 15 s in a meeting. No alert tells the operators that the wait is running out.

**Cause.** The wait is bounded by the number who are missing, so that a few cannot use the whole allowance.

**Left to try.** An alert. Waiting longer only moves the edge.

**No test shows it.** None has been written yet.
