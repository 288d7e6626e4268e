# Fewer products in decryption and in an audit

2027-01-10. In force. **With [Groth's argument](groths-argument.md), the servers' arithmetic after the cutoff is 70% of what it was, and the target was half.**

Figures are µs of one thread's CPU a row, for 66,000 rows: medians of three runs in turn, on a crowded host. Differences under a tenth mean nothing, and under a fifth with AVX2.
Answers have 2 columns and 60 distinct plaintexts. Comments have 6, and no plaintext repeats. [The runs](../bench/results/fewer-products.csv).

## Each step by itself

| step | what it changes | IFMA: answers; comments | AVX2: answers; comments |
|---|---|---|---|
| Shares divided by a fixed integer | combining, by servers 0, 1, 7 and 8 | 6.7 → 4.2; 27.8 → 16.6 | 33 → 16; 133 → 69 |
| A combiner keeps the roots of its own share | combining | 4.2 → 4.0; 16.6 → 14.4, with sums three times as long | 16 → 16; 69 → 58 |
| and of the plaintexts | its own claim | no gain; 3.4 → 2.2 | no gain; 13.7 → 7.6 |
| Plaintexts that repeat are decoded once | a claim | 0.95 → 0.75; none | 3.8 → 2.8; none |
| and tested for their counter once | counting answers | 1.05 → 0.04 | 4.9 → 0.15 |
| One comb for a lone secret | a share | 4.6 → 3.8; none | 20.4 → 20.0; none |
| Scalars in lanes | proving | 4.2 → 3.3; 7.0 → 5.8 | 13.3 → 12.0; lost in the noise |
| One sum for each layer | an audit of four shuffles | 8.1 → 7.4; 21.5 → 17.6 | 29 → 23; 83 → 76 |

| a ballot's arithmetic after the cutoff, on nine servers | IFMA | AVX2 |
|---|---|---|
| before | 376 | 1,546 |
| Groth's argument | 302 | 1,217 |
| and scaled shares | 287 | 1,084 |
| and the rest | 262 | 1,077 |

Those sums count 4.48 shuffles and 13.4 checks. They take a quorum that had to divide, as a third did with no fault. With that third, the old sum is about 362 with IFMA, and the new one 72% of it.

## Shares

Combining divided by the quorum's common denominator, which is a whole multiplication for each point.

| | products a point, by count | |
|---|---|---|
| Plain shares | about 100 for neighbours, and 2,400 for others | lost servers make most quorums divide |
| Scaled for the expected quorum | 28, and 2,400 or more for any other | the plan |
| **Divided by `s!·(M−1−s)!`** | **217 on average, and at most 287** | chosen |
| Divided by the least integer that serves | 194 | it has no closed form |

The plan's shares depend on who is expected, which the scheduler decides. A restored server that expected others would make a second share, and be blamed for two offers. And the gain would go just when servers are lost.
A fixed divisor has neither fault, and costs 1% of the servers' arithmetic more. Neighbours now combine about a tenth slower than they did, by count. The proof takes `Δ·B` for its values, so it binds the divisor with no new field.

**The shares' proofs are still checked first.** The plan skipped them unless the claim failed. But a combiner must then gather T + 1 endorsements before it offers, or a liar's share gets it blamed. That needs a new unsigned request,
a ration for it, new lies, and a round trip on the critical path. By count the proofs are a fifth of combining, which is 1.5% of the arithmetic. So no condition of the review about those requests arises. Points are compared whole before a counter's verdict is reused:
`a_marked_point_is_not_taken_for_the_least_one_with_its_bytes_however_often_that_repeats`.

## One sum for each layer

[The notes](../crates/crypto/src/shuffle/notes.md#one-sum-for-each-layer) have the argument. The table understates it, since there every root came from the cache. A cascade needs no cache, so an auditor whose cache is too small no longer decodes each layer twice.
The coin comes from the operating system after each step's blobs are read, and a test shows two liars passing with a coin that they knew. A cascade that fails is checked again step by step, so blame is as before.

We weighed giving each check a part of the sum, to be added up at the end. An auditor that keeps up would then gain too. But a failure would be found after its blobs were dropped, and a phase that never ends would have no verdict.
So only checks that are ready together are merged.

**The audit page does not use it, and misses its target of half the time.** Its helpers would have to hold a phase, or nodes could hide a false proof by withholding a later layer. By count it would take 0.67 of the old time with cascades, and takes 0.82.
It was not timed in a browser.

## Scalars

They were a third of proving the answers, and are now about a tenth. A scalar has ten limbs of 26 bits, in plain Rust that the compiler vectorises, so IFMA and AVX2 share the source and valgrind can follow it.
The first version gained half as much, since the compiler kept the sums in memory: 6.8% of a proof went to the zero argument's products, and 2.3% once the outer loop was written out.

## What failed

- Sorting a sum's digits one lane at a time, so that the scatter stays in the cache: 5.1% of a check before, and 4.9% after.
- Folding columns with private weights before a check, and combs of five teeth for shares: no gain by count.

## In nodes

One pair of rehearsals had 40,000 ballots with full comments, with all 11 nodes and the auditor on three cores. The new tree also had the day's first changes to intake, and no hints.
From the cutoff on the servers took 73 s of CPU before and 54 s after, and their threads for shuffles and checks 32 s and 22 s. The auditor took 5.5 s and 4.6 s, with no cascades, since only a saved record got those then.
That record was checked in 2.1 s and 1.3 s. Every promise held. At this size over half of the CPU is the runtime and the kernel, so it says little about 2.4 million.

## What is left

Of the 262 µs, checks are 96, shares 50, re-encrypting 41, proving 41, and combining and claims 34. Half of a check is square roots, which only hints remove.
A share is 255 doublings and 64 additions for each secret, and re-encrypting is 42 additions and a square root. With hints on every link the sum would by count be about 208, or 55%.
Half needs [the steps that were not taken](steps-not-taken-in-the-mix.md), or [the relayed proof](relayed-proof.md).
