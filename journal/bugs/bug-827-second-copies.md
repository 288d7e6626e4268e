# Bug 827: second copies of ballots filled thin links

2027-01-09. In force. Fixed. The gain on thin links is not measured.

**How it showed.** In [the rounds of 12 million](../second-copies-in-a-rush.md), each wave doubled the traffic between nodes, and receipts took 5.9 s at p99. A ration for second copies was built, and taken out before 0.4.0 because one of its two tests failed.

**Why that test failed.** It expects the first 80 of 300 second copies to go at once, and it admitted the ballots on all cores. So 80 went, but whichever 80 came first. The ration was right.

**Fix.** The ration is back as it was (`ledger/relay.rs`). The test admits its ballots one at a time, and asserts what it did.

**Tests.** `in_a_rush_most_second_copies_wait_for_a_second_and_none_past_the_close` and `at_the_rate_of_browsers_no_second_copy_waits`.

**Cost.** Beyond 5,000 members a second, liars can delay a ballot by a second before the close.

**Not shown.** [Three rounds of 2.4 million](../three-runs-on-separate-machines.md) on separate machines had receipts of 4 to 11 s at p99. We could not play them again, so we do not know how much of that this mends.
