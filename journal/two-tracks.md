# Comments apart from answers

2027-01-05. In force, but [tracks-side-by-side](tracks-side-by-side.md) replaces what it says of the order in which tracks are mixed, and [a-smaller-record](a-smaller-record.md) the form of the answers' record.

**The problem.** Each output showed a member's answers beside their comment. A comment that gives its author away gave their vote
away, and a buyer could ask for a code word in it. `with_comments_together_the_same_attacker_reads_every_answer` plays that: an attacker
who knows who wrote each comment reads every answer. With comments apart, none of its four strategies beats a guess from the tally.

## One submission, two mixes

| option | verdict |
|---|---|
| Two submissions a member | Twice the proofs and receipts, and a member could have one counted and not the other. |
| One submission with two ciphertexts | A second `r` needs a second proof, bound to the first. |
| **One ciphertext, one `r`, one proof; split by columns after the seal** | Intake, receipts and tests of a ballot do not change, so no new copy attack arises. |

A track's row is `C₀` and its own columns, which is an ordinary ciphertext under the keys of those columns. So the shuffle and the
decryption did not change at all: they are given a narrower key, and its digest enters every transcript. Batches are numbered across
tracks, so every slot, journal entry and task already names its track, and no format of an entry changed. A track "of some inputs",
such as a region, would be another `Layout` with its own range of batch numbers.

## May the answers be decrypted before the comments are mixed?

One review advised finishing both mixes before any share. We do not, for these reasons.

1. **Decrypting the answers reveals nothing of the comments.** The columns have independent keys. Take an attacker who sees the answers
   decrypted and then links a comment. A reduction that is attacking the comments' columns alone can choose the answers' secrets itself.
   It forms their columns from the public `C₀`, mixes them, and gives every share. It needs `r` for none of this, and the proof of
   knowledge is simulated as before. So the attacker would also win against a round with comments only. This is the argument by which
   one `r` may serve several ElGamal keys at all (Kurosawa, PKC 2002; Bellare, Boldyreva and Staddon, PKC 2003).
2. **The later mix reveals nothing of the answers.** The same reduction works with the tracks exchanged, and it does not depend on their
   order in time. Shuffles of the two tracks have independent randomness, since slot, key and input all differ.
3. **Knowing the answers gives no power over the comments.** The seal fixed both multisets, and the proofs hold them. What is left to
   a dishonest server is its own permutations, which it knew anyway.
4. **Nobody can abort on seeing the answers.** No abort is valid once the first track has had its last shuffle.
5. **Stalling is the real risk.** Servers that dislike the answers could stall the comments, so that the round never ends and no record
   exists. T servers cannot, but more can, and so can T with one lost disk or under `strict_secrecy`. Finishing both mixes first would not cure this: more than T
   servers can decrypt by themselves, and then stall. So the answers have a record of their own, and nodes
   serve it even when the board has lost its quorum.

The argument needs disjoint key columns. Both tracks start from the same `C₀`, so a share under a comment's key must never be made
for a row of answers. `AcceptedMix` therefore hands out the keys together with the ciphertexts.

What the two outputs together still show is both multisets. In a tiny round, or with a comment that states its author's vote, that is enough.

## One after the other, or side by side

The state machine makes the comments' tasks due only once the answers are published. The other way was to let both run, and have the
scheduler prefer answers. We did not build that, so its gain is not measured.

- Jobs are not interrupted, and a comment's shuffle is the longer one. Each that had begun would delay an answer's.
- In sequence, the scheduler sees one track at a time, exactly as in a round with comments together.
- In sequence, the answers' record is simply the board up to one block. The verifiers needed no second mode, only an earlier end.

The price is that the waits for blocks are paid twice, and nothing fills idle cores while the answers are decrypted. That matters in
small rounds, which take seconds either way.

## What it costs

Nine servers with two threads each, on one 32-core host that was badly overloaded (load 100 to 250), in the optimised dev profile, with
140-byte comments. The wall times are rough, and the first 150,000 pair mostly shows a spike of load. `bench/run.py tracks` repeats this.

| ballots | together: result | apart: answers | apart: everything | CPU from the cutoff, together and apart | record, together and apart |
|---|---|---|---|---|---|
| 40,000 | 5.9 s | 4.2 s (0.71) | 10.2 s (1.74) | 62 and 90 s (1.46) | 108 and 160 MiB |
| 150,000 | 38.8 s | 10.2 s (0.26) | 28.1 s (0.72) | 184 and 275 s (1.50) | 407 and 584 MiB |
| 150,000 | 18.6 s | 8.5 s (0.46) | 24.3 s (1.31) | 195 and 274 s (1.41) | 396 and 592 MiB |

The aim was the answers in 0.6 times a `together` round, and everything in 1.7 times, at full size. The comments' track is as wide as a
whole ballot was, so by CPU the answers cost 0.4 to 0.5 times, and everything 1.4 to 1.5. The smallest round misses both aims, probably
because waits for blocks are a large part of it. These runs say nothing of thin links, where the record's 1.45 times is the figure to expect.

## Found on the way

- A rehearsal killed a server as the comments began. On its return it started a shuffle 2 ms after it had reported another's as accepted,
  since the job had been planned on the block before. Nothing wrong could be published, but the work was wasted and broke a stated rule.
  A job now looks at the latest block as it starts.
- The first version served the answers' record only while the board had a quorum, which is just when it is least needed.
- The checker's `nothing_is_opened_early` demanded that no share precede the last shuffle of the round. It now demands that no share precede
  the last shuffle of any batch of its own track. With comments together that is the same rule.

## The answers before the comments

**Nodes verified nothing until the whole round had ended,** so the answers stayed provisional for as long as the comments took, or for good. A
witness has no other work, and now verifies them at once. A server would slow the comments: it checks 24 of a track's 72 shuffles as a duty, and
verifying means fetching and checking all 72. So it waits until no offer has been accepted for as long as the answers took, and at least 20 s.
Neither checks anything twice when the comments come.

**With `strict_secrecy`, three servers can see the answers and then refuse to confirm the comments' mix.** We kept that.

| option | verdict |
|---|---|
| Let the answers' confirmation stand for the comments too. | It fixes the seal and the coin, but not the comments' shuffles. A later fork could decrypt two mixes that differ in one shuffle, which shows the comments that came through that batch. Secrecy would rest on the witnesses again. |
| Mix both tracks, confirm both at once, and only then decrypt. | The three would have to choose blind. But the answers would wait for the comments' mix, which is the larger part of the round, and the same three could still hold back both. |
| Leave it. | Chosen. They can withhold all the comments or none, they cannot read one first, and `status` names who has not confirmed. The vote is final and verified by then. |
