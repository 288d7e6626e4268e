# Bug 750: a reader's fetch kept a finished round in memory

2027-01-09. In force.

**How it showed.** A reader of the code suspected it. The leak was not measured on a running node.

**Cause.** A fetch for a reader outlives its request, and holds the round. Once the round had stopped, nothing answered it.

**Fix.** A round that stops closes its fetcher, which fails every fetch that waits or comes later.

**Test.** `a_fetch_of_a_blob_that_nobody_has_ends_with_its_round`.

**Cost.** None.
