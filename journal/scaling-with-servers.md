# Scaling with servers

2027-01-04. In force.

With T fixed, each ballot is shuffled 8 times and checked 24 times however many servers there are. So a server's work and
traffic should fall as 1/M. Every run of the last measurement is in [the benchmarks](version-1-benchmarks.md#more-servers).

## A first attempt, and a wrong guess

We began with 24,000 ballots on one 32-core host without IFMA, at `873a759`:

| M | 9 | 18 | 36 | 72 |
|---|---|---|---|---|
| CPU a server, s | 20.7 | 13.0 | 9.1 | 10.8 |
| MiB received | 28.9 | 21.7 | 27.3 | 68.9 |

The round was too small and the host too full to show much. From how the cost grew we blamed the board's votes, its statements
and the pulses, and concluded that going past 36 would need a board that stays at 3T+2 members. It did not.

## Counting

Nodes now count bytes by kind, and note their own use at the seal and at the result; a rehearsal's polls are 0.7 s apart at 72
nodes, which blurs both ends. MiB that a server received, at 600,000 ballots (medians):

| | 9, before | 72, before | 9, now | 72, now |
|---|---|---|---|---|
| shuffles | 553 | 70 | 549 | 70 |
| decryption shares | 36 | 3.9 | 37 | 3.8 |
| **outputs** | 81 | **90** | 31 | 3.8 |
| **certificates** | 4.4 | **85** | 4.2 | 1.9 |
| votes | 0.8 | 2.7 | 0.7 | 2.1 |
| blocks | 0.1 | 0.7 | 0.1 | 0.7 |
| statements | 0.06 | 0.7 | 0.06 | 0.7 |
| pulses | 0.01 | 0.03 | 0.01 | 0.02 |

All three suspects together were 3.4 MiB of 251. (Pulses are three bytes; the links' framing is not counted.) So statements and
pulses still go from all to all, and failure detection is as it was.

## Outputs: the tally travels with the offer

Every node fetched all plaintexts, to count them. Now an output's offer has a second blob, its batch's tally. The T+1 vouchers count
for themselves, as does every verifier, and a node adds up B small blobs. It fetches the plaintexts after it has published, and a
request for comments that comes sooner waits for them. A witness receives 5 MiB up to the result, and not 97.

- The tally is a blob and not part of the statement, because a ranked question can list as many rankings as there are ballots. Such
  a round's tallies are therefore still of the size of its result.
- No new trust: a node already took the vouchers' word that the plaintexts are those of the claim, until it verified its mirror.
- The price is that when the result appears, plaintexts are on T+1 disks like any shuffle, and not yet on every node's.

## Certificates: to a few, while all is well

The engine sends each of a view's two certificates to every node, and each holds two thirds of all signatures. So a node receives
about 2 · M · ⅔M · 64 bytes a block: 0.4 MB at 72, for something that it has just made itself from the votes. Now a certificate goes
to the next few nodes in the ring: all ten on the usual board, five of 17, two from 35 on. A node whose last vote was to skip a view
sends to all, and the engine then repeats the certificate that the others may lack. Without that exception, a board of 20 whose
stragglers' neighbours are dead stops for good; the break is in `tests/mutations/`. Random faults on 16 nodes passed 100 seeds.

## A collapse

The first profile, of 72 servers on a host that was busy with other work, never finished. Nodes started threads until the host had no
process ids left, since every peer's statement and every blob could have a thread. Slow blocks made every author repeat its
statements twice a second to all, which made blocks slower. Of one server's samples 35% were in planning, and 9% in taking statements.

- A node now has at most 64 such threads, of which storing blobs gets 16. Repeats, and the passing on of submissions, slow down in
  proportion on boards of more than eleven. We did not try that overload again.
- Finding the input of phase two copied the names of all B parts of all B batches, at every plan, and a plan was made for every part
  that arrived. It now takes one name from each, and one plan does for all parts that are in.
- A voter no longer checks the signature of a statement that it has pooled.
- One node panicked. The order in which to ask holders was sorted by a flag that other fetches change, and the standard sort
  notices that, though only among more than twenty.

## What is left

From 9 to 72, traffic falls 7.5 times and CPU 5.9. The ratio for CPU has hardly moved: it was 5.6 before, from two runs at nine that
differ by a third. At this size the old build's CPU already fell well, which the small round had hidden.

One server of 72, sampled from seal to result: 54% making, 16% checking and 30% all else. No part of that 30 stands out. System
calls are 14 points of it, planning 4, the engine's votes 2, and applying statements 2, mostly the endorsements of all 72 outputs.
Work of the size of N, such as the assignment and the anonymity report, did not show. A run at `a944b65`, after changes to the
schedule, gave the same figures. Calling only the first few candidates into a line, and keeping the parts of a distribution in one file, might
save a few points more; neither is built.

Time falls only 3.6 times. At 72 a shuffle takes 1 to 2 s, and each hand-over waits for blocks that are 130 ms apart. One server
stood idle for 2 s between the phases.

Before the cutoff nothing falls: each node spends about 100 s checking all 600,000 submissions. At 6,000 a second, 72 servers sealed
only 180,000 of 200,000 ballots, with the clients' one machine swamped by its own retries; we did not find which side gave way
first. A board that stays at 3T+2 members is the remedy for intake, and it is not built.
