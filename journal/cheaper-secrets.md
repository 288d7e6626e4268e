# A cheaper shuffle, with the secrets still in dalek

2027-01-04. Replaced by [constant-time](constant-time.md).

## The problem

With checks in [eight lanes](eight-lanes.md), a round still cost 2.3 to 2.6 ms a ballot against a target of 2.0. Four fifths of
the arithmetic was shuffling and decryption shares, which handle secrets and so stay with dalek. Of a shuffle's 112 µs a row, by
count, 24 went on decompressing, 30 on masks, 24 on compressing and 17 on multiscalar multiplication.

We also could not say why a real round cost 1.5 times the sum of its parts. A profile of one, at 200,000, put 79% of the time in
the program's own code on its two working pools, and 10% in all networking, storage and consensus. Most of the rest of the gap is
the machines: one copy of a benchmark proved at 112 µs a row, and eight at once, on eight virtual cores, at 119 to 171.

## Compressing

Dalek encodes `2·P` in batches for 0.5 µs a point, and `P` for 4.

| option | outcome |
|---|---|
| Double every ciphertext at every step | Not built. It changes the statement that is proved, and someone must divide by 2⁸ at the end. Without lanes that costs about what it saved. |
| Halve the public input with a scalar multiplication in lanes | Not built. That takes 3.5 µs, which is the whole saving. |
| Let dalek encode twice the output, and halve that in lanes with square roots | Kept. 2.2 µs a point against 5.5, on a core where a decompression took 5.5. |

What goes into the lanes is twice the output, in the output's order, so it is as public as the output. The
[notes](../crates/simd/src/notes.md) derive the formulas. A half takes four square roots; one of them only finds out which of two
candidates has an encoding, and we saw no way to learn that for less. The bytes of a shuffle are the same as before.

## Masks

A table with 2ᵇ entries a row needs 253/b additions. We guessed that going from 8 bits to 12 would save a third of them, and it
made the shuffle *slower*: the table left the cache, and a miss costs as much as an addition.

µs of CPU a row for the whole shuffle, 22,222 rows, on a host that was busy with other work. The variants of a column ran side by side.

| bits | how entries are fetched | rows at a time | first trial, three runs | second trial, mean of twelve |
|---|---|---|---|---|
| 8 | when needed | 512 | 109, 129, 140 | 131 |
| 12 | when needed | 512 | 132, 148, 151 | |
| 11 | when needed | 4,096 | | 122 |
| 12 | all looked up, then all added | 512 | 116, 118, 121 | 115 |
| 10 | the table's row is copied first | 2,048 | | 109 |
| 11 | the same | 2,048 | | 110 |
| 12 | the same | 4,096 | | 106 |

The last three are within each other's noise. We took 11 bits, since 23 digits are exactly 253 bits and the tables take 45 MB
and not 83. Small batches use 6 bits, which makes small rounds start sooner. The gathering variant is `9206460`. Huge pages made
no difference that we could see.

## The compiler

One core, best of five, µs a row:

| build | prove | decryption share |
|---|---|---|
| as it was | 114, 112 | 97, 97 |
| one codegen unit | 111, 109 | 81, 83 |
| and full link-time optimisation | 107, 115 | 81, 85 |
| one unit, for x86-64-v3 | 109, 131 | 80, 88 |
| one unit, for this processor | 110, 158 | 83, 111 |

In one unit, dalek's doubling is inlined into its multiplication. We set that for dalek alone. Naming a processor gained nothing,
so binaries still run on any x86-64.

## What failed

- **Coarser parallel loops.** Idle threads that look for work are about 4% of a round when nine servers share a host. Giving each
  loop over scalars at least 4,096 rows a task changed nothing: 128 to 135 µs for a shuffle and three checks, against 126 to 131.
- **Sharing the doublings among a share's five multiplications,** on paper. Dalek's additions of single points are not vectorised,
  so it would cost about 86 µs where five whole multiplications cost 77.

## What is left

Proving fell from 112 µs a row to 81, before the last change to the table, and a share from 96 to 80. In a round's profile, masks
are now about 16%, shares 13%, the prover's multiscalar multiplications 11% and its decompressions 10%. All four are dalek's, and
dalek takes a point only as an encoding, so it cannot be given those that the lanes have decoded.

We later [found a way](halving-the-input.md) to give it them. That replaced the halving of the output and the copying of rows, and
showed that coarser loops do gain a little.
