# A successor carries its own proof

2027-01-10. In force. It replaces [the handover](passing-the-roll-on.md) on the nodes' side. The commands are in [another entry](changing-bodies-in-the-office.md).

## The problem

A change of bodies was a commit between two boards. The old one passed its roll on for good, and only then could the new one start. So the roll was lost whenever the new board never started ([867](bugs/bug-867-restores-while-a-successor-waits.md), [731](bugs/bug-731-a-newcomer-that-stays-away.md)), or the old one was gone ([799](bugs/bug-799-a-lost-board-cannot-abort.md), [848](bugs/bug-848-all-restored-after-approve-by.md)).
The guards that kept operators from getting there bred 881, 890 and [891](bugs/bug-891-a-vote-far-ahead.md). Of the 205 bugs from 687 to 892, 31 lay in this mechanism (model-labelled).

Now a successor names a number and a list of changes, and is founded by signatures on its id. [Section 5.8](../docs/spec-registers.md#58-successors) has the rules.

## The options

| question | option | verdict |
|---|---|---|
| Who founds it? | The issuers alone | No. The old bodies would lose their veto, and the issuers could drop a revocation at any time |
| | The issuers, and eight of eleven old nodes | Taken |
| Where are the signatures? | Inside `register.json` | No. It would have deleted the state in which a successor waits. But everyone would sign a draft before any id is announced, the draft's one-time keys would age meanwhile, and every step of the guide would change |
| | Beside it, on its id | Taken. `propose`, `approve` and `hand-over` keep their order |
| When does an old node sign? | At its operator's yes | No. Six that stay would stop the old board for a federation whose five newcomers never come. Calling that off needs seven of that federation |
| | After a quorum of the new nodes has signed | Taken. This third kind of signature replaces the unsigned news `awaited` |
| Who signs after an attempt that failed? | Only the last register that ran | No. The attempt may have been founded unseen, and would run beside its replacement (`Line.without-naming-attempts`) |
| | Always the register numbered one lower | No. A proposal that nobody accepted could never be passed, and two with one number could split the old nodes for good |
| | The parent, and each attempt that an old node has signed | Taken |
| How many of an attempt's nodes? | Eight | No. In 731 a bare eight approve and one stays away, so the same body would block the start and the replacement |
| | Seven | Taken. Seven leave no quorum. Two sevens may share only liars, but every pair of successors also meets in some parent's eight. With one fewer, the model fails |
| What does a node know? | Its final changes | No. A change is final once eight have voted, and all the honest ones among the signers may lag (`Line.without-backed-changes`) |
| | Also those that it has voted for | Taken. It costs one sync for each block with a change or an opening, and none for ballots. That was not timed |
| Where does it keep that? | In the running board's state | No. `hand-over` must work on a stopped node, and a board that has just started is behind its own disk |
| | In a log of its own, `known` | Taken. The signer and the voter share one lock on a folder |
| What is the stop? | A mark beside the signature | No: two writes, and a second fact to lose |
| | The node's own signature, in its stored lineage | Taken. A peer's copy brings it back after a restore |
| Do backups hold it? | Yes | No. A body that leaves makes no backup after it signs, so that would guard only the case that needs it least. A restored node asks a quorum instead, before it backs a change or an opening |
| The first stage | The old one plus 2 | No. Nobody knows how far a lost board came |
| | `number` × 2¹⁶ | Taken |

Two things go beyond the design that we began from: the new nodes' signatures, and the attempts. Without the first a careless proposal loses the letters, and without the second "found it again" is unsafe.

## The model

`models/Line.tla` has five nodes to a register, one of which lies. All 14 configurations take 43 CPU-seconds, most of that to start Java.

| configuration | registers | states | verdict |
|---|---|---|---|
| issuers and organiser lie | 4 | 11,152 | holds |
| with an open round | 3 | 298 | holds |
| any number of restores, honest issuers | 3 | 9,943 | holds |
| restores, and issuers who lie | 2 | | a revocation is dropped. The threat model says so |
| a restore between a node's signature and the founding | 2 | | two registers can run. That node counts as a fault |
| each of nine rules left out | | | each fails |

## Wrong guesses

- **The first model signed in whole groups, and so found no fault in a restore before the founding.** We had expected one, which is the only reason why we noticed. With restores, nodes now sign one by one. For four registers that did not end in 200 s, so without restores they still sign in groups.
- **A node asked its peers for the lineage only once it knew of a successor.** One that was down for the whole change then never heard, and kept its prekeys (`tests/cases/change-of-bodies/bug_720_*` failed). It now also asks while its board has no quorum.
- **A stored lineage that could not be read was taken for damaged, and one issuer could make it so,** with 256 successors, or with one that names a higher number. The node would have lost its own signature. We found that by reading. What is written can now always be read again, and a test holds it to that.
- **`approve` took a silent board for one that had not started,** once it no longer had to be certain about other registers. A series and its replacement could then both be approved. `liars_and_silence_do_not_make_a_board_look_unstarted` failed under load, and the check is back for a series, unless a successor stops its board.
- **A notice to give a round up was stored a quarter of a second after it was answered,** so `propose` straight after the last one was refused. It is now stored first.
- **We took a round on a stopped register for one whose board is dead.** If the board had come back, the round stayed in intake, and every node stayed unready. A tester found it. Its status now says that it cannot go on.

## What is left

- A successor of version 4 has no proof that travels, so an organiser and the issuers can make one up as a parent. Nodes that ran the true register refuse it, and a federation of newcomers alone cannot tell. 0.5.0 had the same gap.
- A round's record has no lineage. A verifier checks the form of `previous`, and that each copied change is authentic, as before.
- If more than four nodes of a released attempt are gone for good, with their backups, the line cannot go on. That is beyond three faults.
- A round that was given up on a stopped register gets neither a result nor an abort. That is what is left of 799.
- No test with real processes races a vote against `hand-over`. A test of the folder races them in two threads.

## Lines

The code grew. The handover leaned on the board for agreement, storage and transport, and the proof that needs no board must bring its own. Its replay also has to stay.

| | before | after |
|---|---|---|
| `protocol`: handover, lineage, veto, list | 240 | 971, of which 221 replay version 4 |
| `server`: folder, exchange, host, routes | 317 | 1,245, of which 71 fetch proofs of version 4 |
| `client` | 0 | 77 |
| the model | 87 | 130 |

Gone are `folder/successors.rs`, `host/succession.rs`, the agreements in `exchange/successions.rs`, the news `awaited`, the making of reruns, the ordering of federations by date (891), and `models/Successor.tla`.

## Tests that changed

| old | now |
|---|---|
| core, `a_successor_keeps_every_change_and_the_old_register_takes_no_more` | `a_stored_handover_founds_one_successor_with_every_change`, on blocks that an earlier release would have made final. Its two checks that a stale or untimely `Handover` waits became one that every `Handover` is refused. `successors.rs` has the same checks for the new founding |
| core, `a_handover_that_drops_the_marks_gets_no_vote_but_a_stored_one_replays` | `a_stored_handover_that_drops_the_marks_replays`. It checks the successor in place of the receipts' places, which nothing reads any more |
| core, `marks_and_withdrawals_bind_a_rerun_two_handovers_later`, and `cheating.rs` | the same assertions, on stored handovers |
| server, `an_agreement_to_pass_the_roll_on_lapses_as_soon_as_the_successors_vote_is_called_off` | gone, because no agreement waits in a folder. A node signs only while the successor is approved: `nodes_that_stay_stop_the_old_board_only_once_a_quorum_has_approved_the_new_one` |
| `models/Successor.*` | `models/Line.*`. The old model's rule that a node with a lost journal never signs is given up on purpose |
| the mutations `handover-to-a-board-that-cannot-start`, `look-up-after-the-handover` | ported. Eleven are new. Those, and the first of these two, were seen to fail their tests. The four in `lineage.rs`, `veto.rs` and `change_list.rs` that break a rule of the model also fail the property test |
