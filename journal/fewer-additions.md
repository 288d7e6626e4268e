# Fewer additions, with the same bytes

2027-01-05. In force.

## The problem

With all nodes on one host, version 2 [missed its targets](version-2-first-benchmarks.md#on-one-host), and without IFMA it had gained nothing. At full size the servers' cores were the
limit too. We profiled a rehearsal of 100,000 ballots with IFMA. Between the cutoff and the result, the two pools for arithmetic took over four fifths of all CPU:

| share of the two pools at `2de03ec` | |
|---|---|
| additions of points with `z = 1`: public sums, masks, evaluating the blocks | 21% |
| additions from tables with any `z`: secret sums, decryption shares | 17% |
| square roots, for decoding and encoding | 17% |
| around a public sum's additions: moving buckets in and out of lanes, digits, adding up buckets | 16% |
| doublings | 5% |
| lookups in tables | 5% |
| copying and the kernel, with page faults | 5% |
| scalars, hashing and the oblivious sort | 5% |

An addition already kept the multiplier busy. So the gains had to come from fewer products, and from less work around them.

## What was built

No format changed, and the pinned vectors still hold.

- **A public sum has no buckets.** Each lane takes the points in falling order of its digits, keeps one running sum, and copies it whenever the digit changes. A step turns
  one point into the lanes, where it used to turn a bucket in and out. The six columns share the sorting. Points are decoded 512 at a time, so they stay in the cache.
- **Tables have `z = 1`.** `P + Q` and `P − Q` have the same two denominators, so with a shared inversion such a table costs about what the old one did. Each use saves one
  product of eight, and one lookup of four. Eight tables are built at once, one in each lane.
- **AVX2 picks 32-bit halves of limbs,** since a permute chooses among eight of those and only four whole limbs.
- **A shuffler no longer takes square roots to decode its own output.** Encoding yields them for five more products, and they go through the sort with their rows.
- **A check and a shuffle of one batch share its roots** even when they run at once. The second waits for each page.
- **The prover evaluates the blocks at `X` and `−X` together,** and sums only 128 bits at infinity.
- **With AVX2, `y + x` and `y − x` are multiplied without a carry.** The bounds had room for it, and [the notes](../crates/simd/src/notes.md) have the new ones.

## Result

A quiet host of 32 virtual cores without IFMA (Zen 3), with `2de03ec` and `5d9b991` in turn. The second has other changes too, which the figures for one core do not see.

| | before | after |
|---|---|---|
| 200,000 ballots, cutoff to result, s | 27.0, 25.9, 25.5 | 20.7, 22.7, 22.2 |
| CPU of all nodes in that time, s | 750, 720, 710 | 559, 620, 603 |
| verifying the record, s | 3.35, 3.84, 3.35 | 2.96, 2.88, 3.02 |
| one core, µs a row: shuffle and prove | 144, 144, 147 | 105, 105, 104 |
| verify a shuffle | 21.5, 21.4, 21.4 | 18.5, 18.8, 18.5 |
| a decryption share | 47.8, 47.8, 47.9 | 43.5, 43.6, 44.1 |
| combine, with a division | 155, 155, 155 | 144, 144, 144 |

The target of 20 s is **still missed**. The earlier 33 s came from a contended host.

With IFMA we had only a host with a load above 50. Both versions took turns in one process, on 22,222 rows; medians of five, in µs of CPU a row. Proving went from 40.2 to
36.9, verifying from 14.4 to 11.7, and a share from 18.6 to 15.5. That is a seventh off a ballot. Other series there showed less: the new sum reads memory at random, and
with busy neighbours its median gained only 9% with IFMA and 2% with AVX2.

## What failed

- **Reordering the AVX2 product.** The compiler puts off thirty additions and spills their terms. Alone, a loop over columns took 17.5 ns where that took 26. Inside
  an addition, four such forms were within 4% of the old one or slower, on Zen 3 with every core busy. Turning off LLVM's scheduler changed as little. Two virtual cores
  share one real core, and together they fill its floating-point units.
- **Blending in place.** To keep zeros out of a shared inversion we first wrote `x = pick(x, 1)`. The compiler made that a masked store, which writes only where a secret
  product is the identity, and the taint test caught it. We then searched the IFMA code for masked memory accesses, and found loads from the stack in the two encoders. They now use opaque choices.
- **Six field elements for each pair that waits for its inverse.** With AVX2 that broke the test of allocations on hostile input. We now keep four, for two more products a pair.
  By count that adds under 1% to a proof. The figures above are from before it.

## Not built

Each share is of a ballot's CPU, by count.

| option | gain | why not |
|---|---|---|
| One block in a proof | 13% | It costs 76 bytes a row, and thin links are further from their target. Two or four blocks cost nearly as much to prove as eight. |
| A checker folds the columns with short secret weights | 8% | Only with weights of about 40 bits, used in variable time. A false shuffle that passes can link ballots. |
| Servers send roots with a batch | 7% | It doubles the bytes. |
| Check shares' proofs only if the claim fails | 1% | It needs a new path to blame. |
| Scale shares so that combining never divides | 1% | It changes a format, and makes consecutive servers dearer. |
