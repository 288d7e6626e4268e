# No bundles in the record

2027-01-10. In force. It follows [bug 913](bugs/bug-913-a-queue-is-no-lateness.md).

## The question

Each track puts 24 statements on the board, so 400 constituencies put 19,200 there. A study proposed *bundles*: many small tracks with one committee, and one offer, vouch, blob and sync for a step.
That changes the record, and so both verifiers, the audit page, the checker, blame, remixes and the one-shuffle rule. We profiled first, to see how much of the cost needs such a change.

## Where the CPU went

5,000 ballots in 400 constituencies, which is nearly all overhead. Seconds of CPU in all processes, from one sampled run of each on four busy cores, with the old proof:

| | before | now | what changed |
|---|---|---|---|
| planning | 19.9 | 7.5 | the window, and walking only what has changed |
| hearing statements | 13.1 | 6.7 | a message's signatures are checked together, and a copy of the mix is cheap |
| applying and voting on blocks | 9.9 | 4.2 | the same copies, and fewer blocks |
| consensus and its links | 22.1 | 9.9 | while many tracks are under way, a block waits for up to 64 statements, as long as ballots would gather |
| checking passes for blobs | 1.7 | 0 | each peer's is checked once |
| the small jobs themselves | 23.8 | 20.1 | no shuffle is made twice |

The changes were in one build, so each gain is read from its part of the profile. The host's load differed between the runs, by perhaps the 15% of the last row.

## Why not

Bundles would take away most of what is left of the second and third rows but for the endorsements, which are one for each track in any case, and the requests for small blobs. That is a quarter or a third of *this* round.
But it is a fixed 40 ms or so for each track, over all eleven nodes. With 200,000 ballots in 400 constituencies that is about 30 s of several hundred. The rounds in which it is a large part are short already.

A bundle would also make the faults coarser. One lost blob would remix dozens of tracks, and one withheld blob hold them all up.

Syncs are the exception. These runs had their folders in memory. A small shuffle has eight syncs and a check four, on up to 16 threads. If a slow disk shows, one file for many small blobs and one for the journal would mend that with no change of the record.

## The aims

20,000 ballots in 1,000 constituencies were to take 60 s on seven cores. They took 38.6 s, and 200 s of CPU, in one run with Groth's proof.

200,000 in 400 were to be 2.5 times as fast as in 0.5.0. **We expect that to be missed.** A quarter of that round, 50,000 with full comments apart in 100 constituencies, took 34.3 s and 124 s of CPU before, and 23.6 s and 83 s with these changes and Groth's proof.
That is 1.45 times, from one run each on four cores. Arithmetic is now 45% of its CPU, and no other part of the profile has more than 6% but for the runtime and its allocations.

Its timeline shows the two largest tracks, which have two phases, holding up all decryption for a sixth of the time to the answers. A larger `one_batch_rows` would halve their steps. We left it, since it also moves the limit for undivided rounds. It is set by the widest track, and a limit for each track's own width is the thing to try.
