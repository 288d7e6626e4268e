# Bug 1439: early work that is dropped

2027-01-10. In force. Open.

**Who found it.** A review of the early seal.

**How it shows.** Early work is dropped if under about three fifths of the ballots precede the early seal, which late inputs can force.

It costs only time.

**Cause.** Keeping it would leave the late batches too small a crowd.

**Left to try.** A second early seal.

**No test shows it.** None has been written yet.
