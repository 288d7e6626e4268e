# A review of the drain, key generation and the follower

2027-01-05. In force.

The new parts of version 2 were checked independently, as an attacker with three of nine servers, many members and the
network's timing. It was a reading of the code. Each hole below was then shown by a failing test, and fixed.

    cargo test -p parmix-core --test drain seal::
    cargo test -p parmix-client --test liars never_finishes

## Found and fixed

**Three liars could seal out a ballot that every honest node held.** After C + δ a leader first proposes what a quorum has listed,
since voters surely approve that. They did not. A quorum can be three liars, three honest servers and both witnesses. If the liars
show their lists only to those, the other three servers see three servers' lists, where they need four. Echoes should have brought
them the bytes. But a ballot is stamped when it arrives and echoed when it has been checked, so liars can get past the echoes by
filling their own inbox queue, or with more ballots than the links can echo in δ. Two such ballots spoiled all 48 blocks that had a
submission, and empty blocks ran the grace out.

| fix | verdict |
|---|---|
| Leaders pass on the liars' lists. | Liars can pad or split their lists until that takes minutes. |
| After a refusal, a leader tries one queue at a time. | Each leader wastes up to five views, and the grace must grow. |
| Voters also accept the lists of 2q − n nodes. | Chosen. The honest part of any quorum is that large. |

The price: a late ballot gets in if three servers and both witnesses lie. Those five can fork the board anyway.

**Any 39 blocks ended the grace.** Promise 7 asks nothing of the network after C + 2δ. A network that lets only empty blocks through
could then seal out any waiting ballot. We first made the grace 20 times longer for a node that may still propose a submission which a
quorum has listed, and an attacker then needed 780 blocks. Now such a node's grace never ends. Honest leaders can get such submissions in, so liars
cannot use them to hold up the seal. What had kept us from that was listers that lose their disks: they would no longer vote for the ballot, and
four nodes that still held it would block the seal. But the lists are signed, so whoever still holds the ballot now passes them on, once an ordinary grace is over.

**One node could stall an auditor.** A download got a rival only if its average speed was poor. So a node could send all but the end
of a blob, and cost 15 s each time. With a page of blocks it could send 4 MiB at once and the next 28 MiB at 50 kB/s: nine minutes.
Now a download also gets a rival when it is overdue.

**Two more were mended after the review.** A node that lagged so far that a server's queue overflowed still reported that it had
drained; it now waits for its grace. And a liar could make every node write its journal before each vote, by consenting to ever later
cutoffs; only a complete extension is now written.

## Still open

- A node forgets others' lists when it restarts. If two honest nodes restart during the drain, and the network then keeps the lists from them
  and lets only empty blocks through, their grace runs out, and with three liars they can seal a ballot out.
- δ must cover processing as well as the network.
- Liars with some 30,000 members can make each honest node echo up to 12 MiB to each peer. Queues bound it, but on 100 Mbit/s links reports
  would wait about 4 s behind it. This was not measured.
- A node restored without its journal may vote a second time in the first views, if no peer that answers has a certificate or its
  vote. One such node beside three liars is within the overlap of quorums. Two could fork the board before any receipt exists, and the
  round would have to be set up again ([board-rejoin-guard](board-rejoin-guard.md)).
- A client with 16 receipts trusts its clock, and asks T + 1 servers at once only in the last 0.67 s. An attacker who gets all 16 into
  liars' blocks can make it trust a slow clock. The ballot page is not affected.
- A download is overdue by the best rate seen so far. An auditor of a small round has seen little, so a slow page can cost it a minute or more.

## Tried without success

**The drain.** A late ballot by false lists, echoes, lists for another cutoff, a restart, or an extension that loses to the seal. An early
seal by reports. A false refusal: each rests on final state, or on the bytes and the final key. Memory and disk: every queue, list
and file has a quota for each peer. Making all honest leaders be skipped.

**The proof of a deal** was derived again. A repetition is good if its hash is that of some seed. One good repetition left unopened gives
every server its shares, so a cheat must guess the unopened set: one in C(144, 48) = 2^128.4. The challenge covers the round, T, the width,
all box keys, the dealer, the commitments, and each repetition's ciphertext and masks. Masks also depend on the repetition's number, and
pads on the dealer, the recipient and the ephemeral key. No server reacts in public to what it decrypts, so a box key chosen as a multiple
of another's gains nothing.

The papers' text was again not found. The proof was compared with the implementation of Camenisch–Damgård that accompanies Takahashi and
Zaverucha's *Verifiable encryption from MPC-in-the-head* (`dkgith/src/camdam.rs` in `akiratk0355/verenc-mpcith`). The commitments, the
challenge, both checks and the recovery are the same. Its parameters, such as 64 of 132, follow the same bound of 2^128. Ours differs in
having many logarithms, many recipients under one ephemeral key, and seeds in place of opened values. Stadler's scheme and
Asokan–Shoup–Waidner were not compared.

**Forks.** Decrypting both sides under `strict_secrecy`, also one track on each, or with two keys made of overlapping deals. Forged evidence.

**The follower** uses the offline check's code and fails closed. No record was found that only one of them accepts.

## Fault tests that were changed

Each was compared with 1c2db67.

| change | verdict |
|---|---|
| The rules of key generation, in Rust, Python and the corpus | As strict: both sides of each new bound are tested. Complaints no longer exist. |
| Edits to every 13th word of a deal | Weaker. Every word is edited again. |
| 4 random setups in place of 12; rogue keys and false shares in some polynomials only | Weaker. Restored. |
| A deal's decoder may allocate four times its length | Sound: the test's own edits do that. |
| The abandoned key; `starves_key_generation` removed | As strict; stricter. |
| A rehearsal allows 0.2 s more for key generation | It follows the added work, and no assertion rests on it. |
| Slow clocks at −24 s as well as −60 s | As strict: all earlier runs remain. |
| `nothing_is_opened_early` and the judge, for each track | The same with one track. `nothing_late_is_counted` is unchanged. |
| The checker's `fewest_servers` | Changed by accident: a new default gave it two witnesses, with which the judge excuses waiting. It has four again. |
| The checker's rules on outputs, for each track; fewer nodes to spare under `strict_secrecy` | The same for every earlier scenario. |
| The client's `retry`; `caught_up` for `ready`; the board's liar | Renamed or moved. |
| The pause before a false share at four times; liars 0 to 2 for a lost shuffle | As strict: the old moments no longer reached the fault. |
