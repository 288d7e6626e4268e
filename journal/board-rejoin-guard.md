# Coming back with an old or empty disk

2027-01-04. In force, except for the rules for starting and the count of skips by seven, which [allowed forks](forks-after-a-lost-journal.md).

**The problem.** Only the vote journal keeps a node from voting twice in a view, and a node cannot tell from its own disk
that the disk is old.

**Every start asks the peers**, with a fresh nonce, for their latest certificates and the last vote that they had from the
asker. The node waits for as many answers as make a quorum with it, and says `waiting` until then. That costs nothing,
since fewer could not finalize a block, and answering needs no quorum, so a power cut everywhere cannot deadlock. It then
catches up, lets its app repair itself ([no longer](read-errors-and-lost-blobs.md)), and only then starts the engine.

A journal counts as lost if it lacks the mark that joining writes, cannot be read, or lacks a vote that a peer can show.

**Options for a lost journal.**

- *Get a fresh nonce finalized, and start there*, as the first design had it. It needs a quorum without the silent nodes, so
  nine nodes with three restored would wait for ever.
- *Learn a bound from peers.* Chosen. Whoever voted in view v held a certificate for v − 1, whose signers held one for
  v − 2. Answers from 8 of 11, 7 of 10 or 6 of 9 nodes that remember their own votes include an honest signer, even with
  three liars. So the highest certified view among them, plus two, bounds all forgotten votes. Certificates keep liars from
  raising it. The bound is synced, and the signing key itself refuses views up to it.

The bound alone is not enough for nine nodes: the six others are stuck below it, one vote short of skipping their view. But
once those six have voted to skip, three honest ones will never finalize that view, so nobody can. A seventh vote to skip
is then harmless whatever was forgotten, and the guard allows it. Without this exception the test that restores three
nodes of each board hung in 8 of its 24 runs, which is the number of its nine-node runs.

**A wrong first idea** was to start the engine at once and let the key refuse until the node had caught up. Reading the
engine showed that it journals only its first try at a vote to skip. A refused first try and a signed retry would have been a
vote with no record.

**Restored before the first start.** Operators test a backup by restoring it. With four of eleven restored, only seven
remembered, and the round hung for good before its first block. A backup cannot say that its keys never voted afterwards, so the
peers must. A node without a journal now starts at view 1 if a quorum shows it no certificate and no vote of its own, and either

- the peers that remember meet every quorum in an honest node (7 of 11), which proves that no block was ever final; or
- the round is not open yet, and every node has answered.

The second case is an assumption. It is wrong if the board did run, and all its honest voters, five or more, have since lost their journals.
Then two boards exist. No member has a receipt from the first, but an issuer may. The rule once gave up on absent nodes after five seconds, and
[two lost journals were then enough](review-from-letter-to-result.md#two-restored-nodes-and-three-liars-forked-the-board).
After the opening it would be worse to be wrong than to wait: eleven restored nodes would begin an empty board, and drop every
ballot without a word. A flag such as `restore --never-started` was rejected, since it rests on an operator's memory.
`parmix backup --check` now tests a backup without restoring it, and `preflight` reports a missing journal.

**Four of eleven restored after the board has run** also hung it for good. Eight answers allow for four liars, which is one more than
the round tolerates; seven allow for three. So a node makes do with seven, for its bound and for its votes to skip, once *every* other node has said either
that it remembers or that it has lost its journal too. A node that is merely away does not count, so one restored node never makes do with
less. A fork this way takes four lost journals and four other nodes that lie. The node writes its mark only when it is past its bound: after a
restart it would ask for eight votes to skip again.

The same rule lets two of five rejoin. A test had used that case for a board that waits; it now loses three journals, and a new test
demands that two recover.

**Five cannot be survived.** Take five restored nodes and three liars. They are a quorum, so they may have finalized a block and given
a receipt that none of the other three ever saw. The liars deny it, and the honest nodes then hear exactly what they would if there had been no
such block. Any rule that goes on in the one case drops a receipted ballot in the other. The same holds for four of ten and four of nine. So those
nodes stay silent, and every node's status and log, and `preflight`, name them and say that waiting will not help. An override was rejected: it would
rest on operators' belief that nobody lied.

**Limits.**

- With fewer journals lost than that, those nodes wait while too many others are down. Four of eleven need all the other seven.
- An old journal that has its mark is noticed only if a peer that answers holds a later vote. Peers keep last votes in
  memory, so after all have restarted only the signatures in their certificates remain. A node that goes unnoticed still
  starts above the last final view, and counts as one of the tolerated faults. Never restore a journal; leave it out.

**The simulation** runs the real node on commonware's deterministic runtime, with disks that tear unsynced writes. Each
seed is 30 random faults on 4, 5, 9, 10 or 11 nodes, up to a third of them equivocating and garbling their messages. A referee
checks every vote sent and every block delivered. At the end all must vote again, and go on with as many killed as the quorum
allows. It gives a node an old journal only when enough peers know better, which is the limit above.

    BOARD_SEEDS=10000 cargo test -p parmix-board --lib random_faults
    BOARD_SEED=7 RUST_LOG=info cargo test -p parmix-board --lib random_faults -- --nocapture

Its first 3,000 seeds found nothing, which was suspicious: the boards were stalled most of the time, at 34 blocks a seed. With
respites between faults it is 82.

**Ten thousand seeds found a real stall**, in seeds 9372 and 9527, both on nine nodes with three journals lost. The three
added their skip votes to the six others' and so were the first to hold the certificate. Then the power failed. They came back
a view ahead, where they could not vote until the six had, and the six never left the view before: the engine repeats a
certificate only along with a vote. Nothing was wrong, but nothing would ever have moved. A node that its guard keeps silent
now sends its latest certificates once a second. Both seeds then passed, and that proved nothing: they passed with the send
taken out too, because one more task gives a seed another schedule. The test is now a directed one, which stalls without the
send and passes with it. Seeds 0 to 19,999 have passed since.

Rules broken on purpose are in `tests/mutations/`:

| broken rule | caught, of 32 seeds |
|---|---|
| sync before the app gets a block | 32 |
| catch up before voting | 32 |
| silence up to the bound | 7 |
| believe peers over an old journal | 3 |

**A restored node could fall behind a busy board for good** (`crashes`, seed 8142). It measured its lag to the next finalization
that it knew, and hellos supply one every few views, so it always seemed near and fetched single blocks, each after 100 ms of
grace: nine a second against the board's eighteen. It now measures to the latest finalization, and so asks for ranges.
