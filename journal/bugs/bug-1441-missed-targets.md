# Bug 1441: missed targets for speed

2027-01-10. In force. Open.

**Who found it.** The benchmarks of 0.6.0.

**How it shows.** Nearly every target for speed is missed, and a tenfold overload has not been shown to count 80% of capacity.

[The benchmarks](../../docs/benchmarks.md#figures) have the figures.

**Cause.** [Where the time goes](../where-the-time-goes.md) has what stands in the way.

**Left to try.** The same entry.

**No test shows it.** Only benchmarks show it.
