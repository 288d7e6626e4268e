# The client: when to believe a server, and when to ask the next

2027-01-04. In force for what a client believes. [one-client-policy](one-client-policy.md) replaces its timing.

**The problem.** Any T servers may lie, stall or send without end, and the client also drives rehearsals at thousands of
submissions a second, so caution must be cheap.

**Gathering refusals.** A refusal is final with T+1 alike signatures. Three ways to get them were weighed by counting requests;
only the last was built.

| way | one liar refuses a good ballot | a true refusal, with servers silent |
|---|---|---|
| one server after another | 2 requests | 2 s for each silent server on the way |
| ask all after the first refusal | 9 requests, so a liar multiplies its traffic ninefold | no wait |
| ask the next after one, and all after two alike | 2 requests | 2 s for each silent server before the second refusal |

Two liars that are neighbours can still set off the wide round. That costs load, and the ballot still gets in.

Bytes of the wrong length or with a false proof need no count: after any server's no, the client checks for itself. It reports the
flaw that it can see, which for another round's submission is the proof, where a server would name the signature. A server may
hang up on an oversized body without a word, so for those any failure counts as a no.

**Certificates are checked once a block.** The obvious cache is a set of headers known to be final. That is enough to know that the
ballot is in, but a liar could then attach a false certificate to a true header, and the member would save a receipt that proves
nothing offline. The cache is keyed by header and certificate together.

**Slow answers.** One timeout cannot suit both a 700-byte receipt and a blob of 50 MB, and a timeout between reads lets a node drip
for ever. Each byte earns 20 µs, and no more than the timeout can be saved up, so a node must keep up 50 kB/s. Every answer also has
a size limit; a blob's comes from the board. A liar that serves the record just above that rate, or one block a page, can still make
a download slow. `parmix fetch --from` then picks another node.

**Status is hearsay.** `parmix status` asks every node and shows the one that is T+1st furthest along, so liars cannot announce a
result early. The details in that view are still one node's word. Nothing that destroys anything rests on it: `parmix retire` asks
for the record instead.

**Do the tests bite?** Ten checks were deleted in turn, each followed by `cargo test -p parmix-client --test liars`. Nine were
caught. The one missed compares the receipt's entry with the bytes sent: the test's liar sent another member's whole receipt, which
the inclusion path already refuses. The lie that needs this check is the right path with another entry. It has a case now, and the
deletion fails it.
