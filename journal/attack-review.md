# Reading the code as an attacker

2027-01-04. In force, but a [remix](remix.md) now mends the loss of a blob to three liars and one disk.

One reading, of well under an hour, by someone who had written none of it. The attacker holds three servers, perhaps a
witness, the network's timing and many credentials. Read: the state machine, the schedule, the ledger, the mixer, blob
transfer, intake, the board around the engine, the record's verifier, the client, and the code written for speed. Not read:
the engine itself, the pages, and the proofs, which have [their own review](shuffle-review.md). It is no audit.

## Found and fixed

### A leader could spoil the record for good

A node checks a submission once. What is in its pool counts as authentic, when it proposes and when it votes. But voting also
*filled* the pool, after a check under the key of the block being judged, and that key need not be final.

A cheating dealer leads one view. Its block holds the last acknowledgement, a key with its own deal in it, and a submission
under that key. Honest nodes find all that valid and pool the submission. The network lets the block die, the victim's
complaint gets in, and the round has another key. Now honest leaders propose the submission and honest voters pass it unchecked.
Its proof does not hold under the round's key, so `parmix verify` would refuse the record, after everyone has voted.

It takes one dishonest server, one credential, and key generation held up until the time of opening, which the network can
arrange. The simulation abandons blocks, but has no liar who fixes a key and submits in one. Before the fix
`a_submission_under_a_key_that_never_became_final_is_neither_proposed_nor_voted_for` saw the submission proposed and accepted.
A block's submissions are now pooled only if its key is the final one.

### Liars could choose how long they were waited for

The rota learns its patience from the median time that a check takes, and does not call a server late while it keeps
delivering. Both counted checks of *any* offer. Liars can offer every batch out of turn, keep a beaten offer open by accusing
each other at no risk, and serve its blobs when they like. So they had most of the samples, and a supply of work to look busy with.

| a liar sits on an honest shuffle's check, and | another checker is called at | now |
|---|---|---|
| does nothing else | 5 s | 5 s |
| vouches for one of its accomplices' 14 offers every 3 s | 46 s | 5 s |
| those offers are all served just before it is late | 15 s | 5 s |

That is with one step's worth of such offers (`crates/core/tests/stalling.rs`). They can be saved up over eight, and
each longer wait allows a higher median. Now only checks of offers that the rota asked for, of tasks still open, count.
Not counting late deliveries at all would be simpler, but a cluster that really had slowed down would then never learn it.

### Liars could double the time to the result

Any offer was checked, whoever's turn it was. A liar that offered every shuffle at once won them all. Its three successors then
had every check to do, and the first of them every next step. An offer that it withheld relieved the server whose turn it was.
So one liar cost more than three dead servers. Two rules of the rota now bound that, and no rule of the board changed:

- **An offer out of turn relieves nobody, and is not checked** while a server ahead of its author is present and in time.
  Checking none at all would leave false ones unnamed. So one is checked for each author and step, picked from the board so that
  all nodes agree. A liar gains at most about one batch a step.
- **A server whose offer has gone unaccepted for too long is called last** until that task is decided. Before, three neighbours who
  withheld their outputs were waited for one after another. Counting unused shares too saved 6 s more there, but made honest
  servers look bad, and `bad-share` cost 3 s more.

Seconds from cutoff to result, before and after, simulated with nine batches and a second a shuffle. Each is one seed. A liar's own
work out of turn takes no time. With no liar it takes 27.8 s.

| lie | server 2 | 1, 2, 3 | 0, 3, 6 |
|---|---|---|---|
| none: they are dead | 33.4 | 46.2 | 38.0 |
| `identity` | 50.3, 33.9 | 54.6, 33.5 | 39.8, 29.4 |
| `ration` | 52.9, 39.2 | 48.6, 36.0 | 36.7, 33.6 |
| `tag` | 32.6, 31.5 | 46.6, 42.9 | 49.0, 37.9 |
| `withhold` | 38.9, 36.6 | 47.5, 46.8 | 37.4, 38.1 |
| `withhold@decrypt` | 38.8, 39.5 | 54.7, 44.5 | 39.0, 39.2 |
| `bad-share` | 30.7, 30.7 | 35.3, 35.5 | 35.1, 36.7 |
| `false-accuse` | 30.8, 30.8 | 38.3, 39.1 | 45.4, 45.3 |

Liars can always play dead, so the first row is the floor. We concluded that no lie now cost over 7.4 s more than that, and
**one seed had flattered us.** Checked independently at 13 seeds, `ration` by server 2 took 35.1 to 47.8 s, and four of them broke
the test's bound of 43.7 s. In the two that we traced, the liar withheld a share from a combiner, which is given up on after twice the patience for an
output. That patience had grown to about 7 s in one and 14 s in the other, because an output's time counted from its call, with the wait behind the same server's shares.

| tried | `ration` by server 2, 13 seeds |
|---|---|
| nothing | 35.1 to 47.8 s |
| call for other shares as soon as the first combiner is late | 35.1 to 47.5 s |
| **count an output's time from when its server was free to begin it** | 35.1 to 41.6 s |
| both | 35.1 to 40.9 s |

We kept only the one in bold. The other asks for T+1 more shares whenever a combiner is merely slow. Without liars, 18 loaded runs with none
or three dead took the same time to the millisecond either way. The test now has all 13 seeds. The least and the most of eight seeds, afterwards:

| lie | server 2 | 1, 2, 3 | 0, 3, 6 |
|---|---|---|---|
| none: they are dead | 31.9 to 34.2 | 41.6 to 43.5 | 37.1 to 38.6 |
| `identity` | 33.3 to 35.8 | 28.9 to 36.7 | 27.5 to 31.5 |
| `ration` | 35.1 to 41.6 | 32.6 to 36.4 | 31.1 to 34.8 |
| `tag` | 31.0 to 35.9 | 38.2 to 41.8 | 37.6 to 39.2 |
| `withhold` | 36.5 to 37.4 | 47.1 to 48.7 | 36.0 to 37.8 |
| `withhold@decrypt` | 36.4 to 38.4 | 38.0 to 45.8 | 35.7 to 37.5 |
| `bad-share` | 29.9 to 30.8 | 34.5 to 36.9 | 35.1 to 36.4 |
| `false-accuse` | 31.1 to 33.0 | 34.6 to 48.4 | 35.3 to 46.2 |

In each column the worst run with liars is within 10 s of the best with dead servers.

Liars could also get round the first rule by accusing each other's beaten offers, which then must be checked. Such checks now go to
the back of a server's queue. None of our liars does this, so the order is tested and the gain is not measured.

## Found and left

- **Three liars and one lost disk end the round for good.** Their shuffle is accepted with one honest holder. If that server
  loses its data before another has fetched it, and the liars serve it no more, nobody can go on, and that server never votes
  again (`the_one_honest_holder_of_a_liars_shuffle_may_crash_but_not_lose_it`). It is a fourth fault, but the others only
  make the round wait. The gap lasts from acceptance until the next step's servers have fetched the batch, and those who were
  called to check it are trying already. Three cures were weighed on paper, and none is simple:
  - *Compute it again.* Only its author knows the permutation.
  - *Take the step back.* An honest server may have released its shuffle of the lost batch by then. It would have to shuffle another
    input in the same slot, which promise 3 forbids, so slots would need attempt numbers, in the proofs and in both verifiers. And
    nobody can prove a loss, so T+1 signatures would have to be able to undo accepted work.
  - *A fifth holder before acceptance,* whether it checks or only stores. No server knows which of the others are honest, so every
    shuffle of every round would pay: a third more bytes, and the slowest of four transfers in place of three. With 2T+1
    servers, T silent ones would then stop the round, which is a worse fault than the one cured.

  No recovery can mend this. The liars' permutation is secret, and the only bytes that an honest node had are gone, so it must be prevented by a fifth
  holder, at that price. A committee keeps its batch for a whole phase, so the gap really lasts until the nodes copy the record at the end. Decrypting
  lost plaintexts again off the board would gain little: the same committee made the last shuffles, which are then lost too. The server that lost
  the blob now says so in its status, and a copy from an auditor who follows the round restores it.
- **Liars who stay just in time are not passed over.** They raise the median, for their turns and their neighbours'. And with
  large batches a withheld share is waited for up to 18 shuffles' time, until four outputs have set a pace. Neither was measured.
- **The time on a receipt is its leader's word.** Voters check only which deadlines it passes, so a liar can date a receipt
  1970, though never after the cutoff. The spec now says so.
- **Three leaders in a row can hold the board still** for about 1 + 1.5 + 2.25 s, by the timeouts, and they can pick keys that
  make them neighbours. A ballot sent in the last seconds can be kept out that way.

## Tried and found sound

By reading, unless a test is named.

- **Shuffling ahead of acceptance.** The result stays in memory, its randomness depends on its input, and it is released only for
  the very blob that became final. With that comparison broken, the simulation fails with an honest server blamed
  (`tests/mutations/releases-shuffle-of-beaten-offer.patch`).
- **The eight lanes.** Limb bounds hold, with two bits to spare after a product. Decoding makes each check of RFC 9496:
  canonical, top bit, sign of `s`, square, sign of `t`, `y ≠ 0`. The top digit of a weight may be 256, and has a bucket. A sum
  stops when weights or points run out, which would be a forgery, but each caller compares the lengths or cuts both alike.
- **The mask tables** serve only the prover, so a fault there gives a refused shuffle and never a false one.
- **Framing.** An honest server's offers are functions of final state, whichever shares it combines, so it cannot be led to sign
  two. A replayed statement is a repeat. A false share is laid at its own author's door.
- **Shares and endorsements** need the accepted mix, in final state. An endorsement is of a sum that the server works out itself.
- **Receipts and refusals.** The client's cache of certificates is keyed by header and proof, and paths are always checked.
  Honest refusals come from final state. Nobody else can take a member's place in the pool, or use their `rG`.
- **A blob named with another's digest and a false length** is never stored, so it cannot displace the true one.
- **Making a node believe that it lost its journal,** by showing it an old vote. The engine prunes only below a finalization
  that it has journalled, and such votes count as remembered.
- **Memory and disk.** Each server has one offer for a task, and a large invalid statement blames its author, once.

## A second reading, of the work for speed

Again by someone who had written none of it, in under half an hour. Read: the AVX2 field and halving, the mask tables, tallies
as blobs, the relaying of certificates, the rota's new rules, and repair. It found no way to link, drop or forge a ballot.

### A peer's host name could take a node's threads

A node's blocking threads were cut from 512 to 64. Chores, gossip, stores and served blobs all need one, and so does a lookup of a
host name, which goes on after its fetch has given up. A liar runs its own name server, and withholds an offer so that it is
asked again and again. Four fetches a peer, each given up after 5 s, against lookups of 10 to 30 s, make 8 to 24 threads a liar.
That is arithmetic, and was not played against a real resolver: at worst three liars could take all 64, and the liars of a
larger board easily. No rehearsal has a hostile name server.

Each name now has one lookup at a time. Without that, `a_name_that_never_resolves_leaves_threads_for_other_work` fails.
The board dials each peer once at a time, on threads of its own, and was left alone. That was wrong: see [bug 81](bugs/bug-81-dead-names.md), whose
fix and tests replace these.

### Nothing pinned the bytes of a large shuffle

The shuffle's vectors stop at seven rows. Lanes begin at 32 and the wide table at 512, and the test of thread counts compared a backend only
with itself. Had two backends differed, a server that moved to another machine without its journal would have signed a second shuffle.
They do not differ: IFMA, AVX2 and plain dalek give the digests that the prover gave before it had halving or wide tables, and
`large_batches_give_the_same_bytes_on_every_backend` keeps them.

### Left

- **A result can outlive its plaintexts.** Nodes used to fetch each output as it was accepted, and now take only its tally until
  the round ends. If T liars gave shares and vouched, one honest server holds the plaintexts until then. If it loses its disk, the result is
  served, and is right, but can never be verified. Repair uses only shares that are on the board, and the board takes none for an
  accepted output. It is the same four faults that lose a shuffle. Found by reading.
- **On a board of twelve nodes or more, liars can keep a node from seeing certificates,** if they are all of its relays and
  send it none of the votes that a quorum needs. It hears from everyone at the next skipped view, its own turn to lead at the latest. Found by reading. Eleven
  nodes relay to all, as before.

### Sound

- **The floating-point field.** Each bound in its notes was derived again. A column's sum is at most `96·2⁴³` of the `2⁵¹` units
  that the rounder allows. It needs rounding to nearest, which Rust assumes and nothing here changes, and a true fused
  multiply-add, which is an intrinsic behind a check of the processor. The `lanes` fuzz target ran 90,208 inputs through both
  backends in 440 s on two busy cores, with no difference from dalek. Random inputs do not reach the bounds; the tests of limbs do.
- **Halving** divides by zero only for the identity, with either sign of the root, and serves only the prover. It is given encodings,
  which carry nothing of how a point was made.
- **Hostile tallies,** offered by a liar to live nodes (four servers and a witness, 400 spoiled ballots). Each time every honest node
  served the result, the comments, and a record that verifies, as files and as an archive:

  | the tally | the liar is |
  |---|---|
  | a ballot too many; empty; all bits set | accused |
  | a byte over the limit; said to have 2⁶⁴ − 1 bytes | blamed for a misshapen offer |
  | withheld; the true digest with a length of 0, or a byte short; another blob's digest | passed over |

  A checker compares a tally with its own byte for byte, and decodes none that is not accepted. So a million false rankings cost
  it a download, within the limit. An honest tally cannot pass that limit, since no ballot ranks more than its question allows.
- **The rota.** A check is put off only while a server ahead is present, called and not yet late. Lateness is never forgotten, and each
  excuse uses up one of finitely many tasks. Tardiness and stand-ins only reorder the line, and no server passes over itself. So
  each honest server calls itself in the end, whatever the others believe. 600 new seeds of the simulation passed, and 40 of the
  board at 16 nodes.
- **A share made again** needs the accepted mix as the first did, and is made only for a batch for which the board holds this server's share.
- **Statements that a voter does not check again** are those whose very bytes it has pooled, and it pools only what it has checked.

## A third reading, of batched checks and the new schedule

Again by someone who had written none of it, in half an hour. Read: checking submissions together, the prover's halving and its
hand-over to dalek, intake on the request's own thread, the client's queues, the lock on standard error, and the rewritten rota with
its presence and fetching. It found no way to link, drop or forge a ballot, or to stop a round.

### One address could make a server's receipts late

A check used to go to another thread, which made its connection give way. On the request's own thread nothing did, and the HTTP
library serves 16 requests that were sent back to back before it lets go. A forgery also held its turn only while it was checked, so its
sender was never told "busy". One address kept 4,000 connections full, against a server with two threads. Seconds to a receipt from it, four in a row:

| the flood | the hand-over, put back | on the request's thread | and giving way after each answer |
|---|---|---|---|
| forgeries | 1.5 to 1.8 | 4.7 to 6.4 | 0.04 to 1.2 |
| replays of an input | 2.2 to 5.8 | 1.4 to 3.0 | 0.6 to 0.8 |

Replays are never checked, so that row's first two cells differ by noise, and the weakness was older than the change. Only an answer that
never had to wait gives way, so a receipt for a new ballot pays nothing.

### Tests that could not see a break

The code was right each time.

| broken on purpose | the tests as they were | now |
|---|---|---|
| every proof has the weight 1 | fail | fail |
| the proofs' weights do not depend on the responses, which lets two false proofs pass | **pass** | fail |
| the signatures' weights do not depend on the signatures | **pass** | fail |
| a peer's submissions are pooled although their batch failed | **pass**: the fuzzer's short run sent one at a time | fail |
| halved factors are freed unwiped | fail | fail |

The shuffle's test of identity points had three rows, and so never reached the lanes. It now does, and fails if they halve the identity wrongly.

### The new schedule

Every wait still ends: congestion slows a node's count of time but never stops it, and a call is forgotten only while a server ahead
of it is counted on, whose own wait runs on. 600 new seeds of the simulation passed. Reading showed two levers. Liars who hold the board still
and sit on checks can make waiting count 16 times less. And one vouch that nobody asked for clears a late checker's name, so it
can cost a wait at each step, as one that is just in time always could.

To weigh the first, liars who lead were made to waste their whole timeouts, of 1, 1.5 and 2.25 s in a row. That is our reading of the board, and
was not played on a real one. Simulated seconds from cutoff to result, with a second a shuffle, at three seeds:

| lie | by | old rota | new rota | they hold the board too: old | new | new, never congested |
|---|---|---|---|---|---|---|
| `withhold` | 1, 2, 3 | 47 | 47 to 48 | 119 to 121 | 118 to 124 | 120 to 132 |
| `withhold` | 0, 3, 6 | 35 to 37 | 37 to 38 | 47 to 50 | 49 to 51 | 47 to 51 |
| `ration` | 1, 2, 3 | 35 to 36 | 37 to 39 | 84 to 99 | 81 to 85 | 79 to 82 |
| `ration` | 0, 3, 6 | 31 to 33 | 36 to 43 | 39 to 41 | 37 to 49 | 37 to 49 |

So the slower count gave these liars nothing, and we had expected it to. Holding the board is what costs, and did before. With 10 s a shuffle it
added a tenth or so at most. There `withhold` by 1, 2, 3 took 411 to 439 s, where the old rota was still decrypting at the simulation's limit of 600.

### Left

- **`ration` costs a few seconds more than it did,** and up to 12 in the table's last row.
- **Liars who lead in a row** slow a small round by more than dead servers do, and no test plays them.
- **A peer's forgery costs more:** up to 256 checks on each of four threads before its second of rest, where it cost one. By arithmetic that is a tenth of a core for each liar.
- **A transfer from a host that lost power** is now waited for up to 30 s, not 5, and meanwhile that host is not asked for the blob again. The simulation has no such timeout.

### Sound

- **Batches accept what single checks accept.** Both decode with the same routines, require canonical scalars, and clear the cofactor of a signature.
  The library deals its weights out in the order of a hash table, which no sender can steer. The second verifier checks one by one.
- **Halves.** Any bits are a valid point for dalek, so the hand-over cannot corrupt memory. Its additions are complete on the whole curve, each
  result is doubled before it is encoded, and its batched inversion skips zeros. Only canonical encodings come in, so a liar cannot pick a representative.
  The lanes see the input alone. What is new in variable time, the sort and the scattered writes, is in [the list](../docs/side-channels.md).
- **Not passing a ballot on again in a backlog** censors nobody: every pool is first come, first served, and every server leads in turn.
- **The lock on standard error** is taken when all else has been dropped, by the thread that then prints and exits, and no thread is joined after it.

### Changes to fault tests

No limit, seed or schedule of faults changed, and no assertion was removed. The simulation's thin links draw no dice unless a case asks for them. Two of its
cases now count shares too, and a rehearsal now fails if clients go unanswered without cause. One thing is milder: a rehearsal's clients keep at most
32,768 submissions and 6,000 connections a server under way, and drop what they could not send in time. That lightens only a cluster that is far behind,
and the wait still counts against it. The gossip fuzzer now pools a message's submissions all or none, as a node does.

## The board's corrupt-store test

It hung on its first run, and its author added 30 blocks to the set-up. That was right: the store keeps its last 24 blocks in
memory, so the damaged bytes were never read, and the node served the true block. But the test could be stricter:

| the board, broken on purpose | as it was | now |
|---|---|---|
| checksums are not compared | fails | fails |
| the node carries on after finding damage | fails | fails |
| the repaired node never votes again | **passes** | fails |

Three of its four nodes are a quorum, so it now stops another at the end. It also damaged a fixed offset, which on a loaded
machine may lie in a block that never became final. It now damages every copy of one entry, and says at once if that block is served.

Checked independently: every earlier assertion stands, and the two new ones can only fail more runs. Had no copy been damaged,
all 10,030 entries would be served, so the test cannot pass by missing its target.
