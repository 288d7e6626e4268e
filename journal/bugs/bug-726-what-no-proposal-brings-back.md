# Bug 726: a restored node never got its rounds of 0.3.0 back

2027-01-09. In force.

**How it showed.** A tester of the fix of bug 667 restored an upgraded node from `identity.backup`. It never served the old round again, so single restores would wear the record away.

**Cause.** A node learns what exists from proposals, and peers offer none of version 3 or of an earlier federation. So the same befell a node that was restored after a change of bodies, and its old register.

**Fix.** News now names the old rounds and registers that its author keeps, and that list the asker. A node that has neither a proposal nor a decision for one takes it back once T + 1 servers name it: an id proves its files, but a liar could make up a whole round.
The round is marked as retired. The register runs, with no journal, as any restored one does.
A node that knows of nothing has nothing to be unready for. So `restore` leaves a mark, and `/readyz` fails until the news of M − T servers, counting itself, has been followed up.

**Two holes.** The tester of this fix let only two servers of four stay, and restores still lost the record. A successor's file proves its predecessor's id, so one peer is now enough for that. The node first fetches the file and sees that it lists itself, or a liar could make a newcomer run it.
The tester also restored a node just before the change, which then held the old register as a proposal that nobody could approve. Such a one now counts as lost, if it has no journal. And `join` removed its rounds as if the operator had declined them, so the board now takes those back.

**Tests.** `tests/cases/change-of-bodies/bug_726_…`, `tests/cases/restores/bug_668_each_remedy_…`, `a_restored_node_knows_its_losses_once_all_but_t_servers_have_told_it` and `a_lost_round_or_register_is_fetched_again_on_the_word_of_t_plus_one_servers`.

**Cost.** A removal is lost with the disk, and must be repeated.

**One peer is enough.** A liar can make up a round, but not other nodes' votes on its blocks. So the node asks whoever names a lost round or register for evidence: its file, and those of its first 4,096 blocks whose proofs bring a new voter.
Its own vote convinces it. For a round of 0.3.0, so do T + 1 present servers'. They do not for a register, on which the node would vote: it may be of a federation that this body has refused. Evidence for a round on a register is never taken, since that round may be live, and taking it back retires it.
The sender keeps each answer, because opening a board reads all of it. `folder/tests/evidence.rs` and the two cases `…_comes_back_from_one_server` show this.
