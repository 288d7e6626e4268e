# Bug 828: a slow seal after a power cut

2027-01-09. In force. Traced, and nothing is changed.

A reviewer once saw a seal take over 20 s after a power cut, with starved disks. The board's simulation repeats it:

| syncs of up to | 10 ms | 200 ms | 400 ms | 700 ms | 1.5 s | 3 s |
|---|---|---|---|---|---|---|
| the longest wait for a block | 0.3 s | 0.9 s | 3.7 s | 8.3 s | 20.0 s | 41.7 s |

Each vote waits for a sync, and a restart forgets the timeout, which grows only as views fail. The wait follows the disks, and the board does not hang. That round's logs are gone, so this is a match and no proof.

Its 72 ballots were lost because it had no `auto_extend`, and no pool is stored. `a_power_cut_drops_a_ballot_without_a_receipt_…` pins that limit, and `after_a_power_cut_the_wait_for_a_block_…` the wait.
