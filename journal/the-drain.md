# The drain, and extensions of the cutoff

2027-01-05. Replaced by [closing-period](closing-period.md).

**The problem.** Version 1 sealed with the first block dated at the cutoff, and refused whatever was on its way: 562 ballots with no fault
at full size, 473 when one server was killed 0.9 s before the cutoff, and up to 5,800 with three liars. Two smaller faults had one cause
each. Voters waited up to half a view for their clock to reach a forger's early seal, which stopped all receipts just before the cutoff.
And a server whose clock was fast kept a ballot for 10 s, waiting for a seal that was not coming.

The rules are in [the specification](../docs/spec.md#313-the-close-and-the-cutoff). The choices below were made by argument: only the chosen
options were built. [An independent review](review-of-intake-and-keys.md) then found two holes in them, and mended both.

## Choices

**Where the drain lives.** "Drained" could be a statement on the board, with the seal a rule of the state machine. That is easier to
audit, but witnesses sign no statements, and both verifiers would need the rule. The time of the seal rests on voters' clocks either way.
So reports are gossip, and leaders date their blocks one millisecond before the cutoff until they propose the seal. The state machine did
not change, and every input is still in a block dated inside the window.

**When to seal if some nodes are silent.** A fixed grace would cost seconds whenever a server is down. It is not needed: a ballot that
promise 7 covers is held by a quorum, so any n − q + 1 nodes that have nothing left include one of its holders. The grace remains for
when too few can say so.

Our first rule was simpler: each voter refuses the seal while it has a ballot left. But with three liars silent, one refusal costs a
whole timeout, and liars can give each node a ballot of its own. So a leader must know that its seal will pass. It asks for q reports,
and a voter for q − T.

**What a node passes on.** If every node relayed all that it holds, gossip would grow tenfold. So only the accepting server relays at
once. The others echo from C + δ/2 on, and only to peers that have not listed the ballot. On a healthy board nothing is left by then.

An echo is hashed and not kept, checked or proposed. If echoes could be proposed they would have to be echoed in turn, and each quota
would have to be n times the one before. Digests alone would be enough to show that a ballot existed in time, and would be ten times
smaller. But a member could then give liars a digest in time and send the ballot later, which promise 1 forbids.

**What is saved.** Writing every ballot on every node would double what intake writes. A node writes what has waited 500 ms, and
everything from δ before the cutoff on. No vote waits for it.

**Extensions.** Only a complete extension goes on the board. With one statement for each server, a liar could fill the record with ever
later times. A voter judges a block by the cutoff on the board, and not by an extension that it only holds: otherwise late ballots could
get in and the seal still win. To say whether an extension is certain, a node must remember across a restart that it voted to seal. That
costs one synced write before the vote. A client does not relax its timing for an extension, since liars could show it one that loses.

## Measured

One run each, 18,000 ballots at 600 a second until the last millisecond, on one host with a load average of 90 to 175 on 32 cores.
Version 1's figures are from earlier runs of like cases, on a quieter host.

    bench/run.py cutoff --runs 1

| | sent in time and refused, version 1 | now | seal | receipts, p99 and slowest |
|---|---|---|---|---|
| one server killed 0.9 s before the cutoff | 473 | 0 | 1.07 s | 115 and 171 ms |
| three paused 0.9 s before | 390 to 770 | 0 | 1.02 s | 108 and 371 ms |
| three clocks 5 s fast | 390 to 770 | 0 | 0.19 s | 190 and 352 ms |
| three censors | 390 to 770 | 0 | 0.08 s | 404 and 482 ms |
| three `admit-late` | | 0 | 6.13 s | 65 and 95 ms |
| three `last-moment` | | 0 | 0.83 s | 472 and 686 ms |

In simulation, 1,500 runs with three nodes failing or lying around the cutoff lost no ballot and counted no late one. The seal took 1.1 s
at the median and 7.2 s at most. The simulated board skips a failed view in 300 ms, and no run has a hoard that fills a queue: that is
tested on ledgers alone.

    PARMIX_SEEDS=1500 cargo test -p parmix-lab --test simulation cases::drain

## What failed

**Far past capacity, not everyone has an answer within a minute.** With nodes and clients held to six cores of that busy host, 200,000
ballots were offered in 15 s. The board took 53,000 and sealed after 0.4 s, and no server had a ballot left that it had accepted. But only
30,000 of the rest had their refusal in time, and 122,000 had no answer. A refusal takes T + 1 signatures, and one starved process played
all the clients. We did not find out how much of this is that process. [With bundles](bundles.md#measured), none went unanswered.

**The simulator had hidden a vacuous test.** Its own copy of admission lacked the rule for "not open yet". With the real rule, the three
servers of the slow-clock test, a minute behind, accepted nothing. That test now also runs them 24 s behind.
