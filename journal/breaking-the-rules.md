# Breaking each safety rule on purpose

2027-01-04. In force.

## The problem

The simulation passed almost at once. That says either that the system is right or that the simulation is blind.

## How

Each break is a patch in `tests/mutations/` that names the test which must catch it. `make mutations` applies them one at a time
to a copy of the tree. The named test must pass without the patch and fail with it; a patch that no longer applies or compiles
counts as a failure. We chose patches over feature flags so that no broken rule sits in the shipped source, and over a general
mutation tool because every mutant costs a rebuild. The price is that a patch goes stale when its lines change.

| the break | what the simulation said |
|---|---|
| a server may shuffle a batch twice in a phase | its shuffle is accepted, and it shuffled that batch before |
| T vouchers accept a shuffle | the next shuffle skips a step, by the watch's own count |
| T accusers blame a server | an honest server is blamed |
| shuffles take fresh randomness | a second shuffle gets out |
| the journal is not consulted | the same |
| the journal is written after the blobs | the same |
| a shuffle made in advance is released although another input became final | an honest server is blamed |
| a batch is decrypted before the other batches are mixed | a share gets out before the last shuffle is accepted |
| the last shuffle's input is decrypted | a share is not of the last shuffle |
| a waiting submission gets a receipt | the receipt is for what is not final on that node's disk |
| a waiting submission keeps out its rival | a submission is refused that may yet be an input |
| voters believe that a deadline has passed | sealed early, at 0.9 s of 20 |
| voters believe that the cutoff has not passed | an input first sent 1.6 s after it |
| voters do not authenticate entries | a forged statement is final |
| a server vouches for blobs that it has not fetched | it signs for what it does not hold |
| a failed write is ignored | the same |
| a server vouches for an output without counting its plaintexts | the tally is not that of the outputs |
| a wiped server votes before it has its blobs back | it votes without a shuffle that it signed for |

The patches named `board-*` break the engine's rules, and are caught by its own simulation.

## What it taught

- **One break survived at first:** blame by T accusers. Our false accusers come in two kinds, those that accuse from the start
  and those that wait for decryption, and no gang of three in the test was all of one kind. Such gangs are in it now.
- **The two defences of the one-shuffle rule hide each other,** so each needs a fault that removes the other. A restored disk
  has no journal, which leaves the derivation. A flipped bit in the round secret changes the derivation, which leaves the
  journal. With both faults at once nothing is left to stop a second shuffle.
