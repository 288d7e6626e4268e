# From the baseline to full size

2027-01-04. In force. Its figures are of version 1.

Runs are on nine 8-core machines and two 2-core witnesses, with 40 ms round trips. They are virtual machines whose
speed varies by a third from hour to hour, so only runs that took turns are compared closely.

## What the baseline showed

We expected bytes to matter as much as arithmetic. At 2.4 million the baseline took 167 s and 8,400 s of CPU, which is 116 s of
every core. A server's timeline had few gaps: each step was a shuffle of 5.5 s and three checks of 2.6 s. The network was not
the bottleneck, so the order of work was checks, then the shuffle, then what was left between them.

## Checks

See [eight-lanes](eight-lanes.md). A check fell from 2.6 s to 0.4 s. After that, keeping decompressed layers and merging
neighbouring proofs could save under a tenth of a round, for 255 MB a layer, so neither was built. On processors without
AVX-512 IFMA they are the next things to try: by count, a kept layer saves a third of the decompressions in checks.

## The shuffle

By the design's figures, nearly half of it was six constant-time multiplications by fixed bases.

| option | outcome |
|---|---|
| A table with a row for each byte of the factor, using dalek's additions | Kept. A shuffle of 266,667 rows fell from 5.5–6.2 s to 3.3–4.0 s. |
| Make the masks during the window | Not built. They could not then depend on the input's digest, which is what keeps two shuffles of a slot unrelated if a board forks. It also takes 2 GB a server. |
| Double each ciphertext at each step, so that compression can be batched | Not built. It changes the statement that is proved, and both verifiers. We later [got most of it](cheaper-secrets.md) without that. |
| Add the masks in eight lanes | Not built. Secrets stay with dalek. |

The table's addresses depend on the factors, which dalek's do not. We accept that because the prover already reads its input
in permuted order: whoever can see addresses has the permutation without the factors. It is in
[the list of side channels](../docs/side-channels.md). The bytes of a shuffle did not change, and the pinned vectors show it.

## The gaps

With checks cheap, a server sat idle while its next input was fetched, checked by others and accepted. It now shuffles that
input as soon as it has it, keeps the result in memory, and releases it only if that very input becomes final. The randomness
depends on the input's digest as before, and nothing reaches the disk or the journal until release, so the one-shuffle rule is
untouched. Dropping the comparison of inputs is one of the breaks in `tests/mutations/`.

600,000 inputs, the two builds taking turns:

| | seconds to the result | CPU seconds |
|---|---|---|
| shuffling in advance | 24.4, 23.3, 28.5 | 1,013, 1,050, 1,145 |
| waiting for acceptance | 26.1, 31.5, 32.3 | 1,028, 1,136, 1,166 |

It won each pair, by 7 to 26%, but the ranges overlap. We
had guessed 30%. In simulation it costs 7% when three neighbours are dead. The other build was this one without the call to
`Mixer::anticipate`. Commit `4ad121d` makes that change to later code, and the next commit takes it back.

Two things came with it. Checks got a thread pool of their own: in the baseline's timeline a check that began during a shuffle
ended with it, 8 s later. And the rota now times a shuffle from the offer of its input, or a step that was ready at once would
have taught it that shuffles take no time.

We had planned to fetch the next input before other blobs. The timeline showed shuffles back to back without it.

## Three servers lost

With three neighbours killed at step 2, the round took 121 s. The server after the gap began four batches in the second phase.
A model of whole steps, over all sets of dead servers, compared who should begin an orphaned batch:

| rule | steps a phase with 1, 2 and 3 dead (mean) |
|---|---|
| the next in the ring | 5, 6, 6.96 |
| a fixed jump round the ring | 5, 6, 6.86 |
| spread evenly over the living | 5, 6, 6 |

Even spreading wins a seventh, with three dead only. But it needs every server to agree on the whole set of the dead; where
they differ, nobody begins a batch until the wait for lateness runs out. We kept the ring, until we saw that the board can supply
the agreement: [takeover](takeover.md#spreading-orphaned-batches).

## Thin links

At 100 Mbit/s the first run took 460 s and offered 95 shuffles where 72 were needed. The spare ones began 8 s after their
step, far too early to be lateness: blobs filled the links, round trips reached a second, pulses were held up, and working
servers looked absent. Our guess that a millisecond for every 200 rows would cover that was wrong. Now a server whose blob
is arriving counts as present, and the limit on silence grows when pulses from T+1 nodes have been late. The next run took
414 s, with 74 shuffles, and the busiest server took in 3,196 MiB instead of 4,393. That is 270 s of the link's time;
we take the rest to be waiting for the slowest of three transfers at each step.

At `a603401`, with each machine's sending capped, the round took 421 s and exactly 72 shuffles. With receiving capped too, it never got
past the second step. No statement reached the board from 33 to 46 s. At 42.7 s six servers began spare shuffles within 0.3 s of each
other, each for one or two servers just before it, whose offers were 10 to 15 s old. Our first guess was impatience, but offers of different
ages would not fall due together. A [stall of the board](takeover.md#full-links) would explain it: after 5 s without a block every node says that it cannot work, the next
block puts all back in step at once, and the pulses that would say so wait behind blobs. The spare shuffles then share the links with
the wanted ones, which become late in earnest. Nothing damped that, [until we could make it happen](full-links.md).

## What is left

At full size, shuffles are about 60% of a server's time and decryption shares about 20%. Both are dalek's arithmetic on
secrets.
