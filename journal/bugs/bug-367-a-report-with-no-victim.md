# The anonymity report hid the leak of an early seal

2027-01-08. In force.

Found in [the review](../reviewing-the-early-seal.md), before any release had it.

**The fault.** After an early seal the report gave the worst of three known sets: drawn by lot, the first K inputs, and the last K. But if K is at least the E early inputs, the first K are all of them.
No hidden sender is left in an early batch, and so none is reported as badly hidden. An attacker does better with one early input fewer: the sender whom it lets in is alone, and is traced to one output batch.
The loss grows as the known inputs move forward, and then vanishes at the very last step. Trying only the two ends missed that.

With 200,000 inputs, nine batches and 90% known:

| early inputs | the report's loss, bits | its smallest crowd | a separate simulation, bits | the report now, bits | its crowd now |
|---|---|---|---|---|---|
| 120,000 | 0.005 | 19,926 | 3.20 | 3.20 | 2,175 |
| 180,000 | 0.006 | 19,922 | 3.20 | 3.18 | 2,199 |
| 188,000 | 0.008 | 19,890 | 0.014, the worst of five | 0.008 | 19,890 |

Only the scenario of 90% could be wrong. Work is kept only if E is well above two fifths of the inputs, and above `assumed_known`.

**The fix.** The `first` inputs pass over one victim, the input in row 0 of the first early batch. That is so for every K, and so it needs no case of its own.
Sparing the last early input in board order would not do: the coin may hold that one back, and the leak would be hidden again.

**Tests.** `the_report_shows_the_victim_of_an_attacker_who_could_fill_the_early_batches`, with a mutation, and `vectors/early.json` in both verifiers.
