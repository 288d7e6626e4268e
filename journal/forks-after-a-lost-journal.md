# Three forks after one lost journal, and a model that finds them

2027-01-05. In force. It replaces the rules for starting in [board-rejoin-guard](board-rejoin-guard.md).

**The problem.** `docs/security.md` said that three servers and a witness cannot fork the board. With one node restored by the guide, they could.
Three honest nodes start late. The four liars then run copies from before the start, so seven peers "remember" that nothing has happened, and the
restored node begins a second board without the receipted ballots. Seven peers meet every quorum in four nodes, and those can be the four liars.

**The model.** `models/Rejoin.tla` has all eleven nodes, every vote of one contested view, and the certificates of the views around it. It stays small because
liars have no state, and an honest node that keeps its journal votes only when that completes a count. `make test-models` runs it in about a minute on two cores.
Writing it showed two more forks by the same attacker, which the first journal entry had said would take four or five lost journals:

| fork | how | cure |
|---|---|---|
| Seven peers prove that the board has not started | as above | The rule is gone. |
| Every node answers, and none shows a certificate | The node voted in view 1, and only liars saw it. They hold the certificate back, and say that they have lost their journals. It votes in view 1 again. This is also why asking for eight answers does not mend the first fork. | Views 1 and 2 never have a block. |
| "Four were restored at once" | Three liars *say* that they have lost their journals, so the node makes do with seven votes to skip a view. Those three are then among the seven. | Only the votes of the seven that remembered count. |

Each has a configuration `Rejoin.broken-*.cfg` in which TLC must find it, and a test that failed before the cure.

**Options for the second fork.** Dropping the start where all answer would hang a round whose operators all tested a restore. Letting only the *restored* node skip
views 1 and 2 is not enough, since its vote to skip could contradict a forgotten vote to finalize. If no node ever votes for a block there, nothing can be
contradicted. Starting is then the ordinary rule with a highest certificate of 0, and costs two round trips once in a round.

**Promise 8** rested on the shortcut only for nodes that lack a journal at their first start. Witnesses already had one-time keys, and a node that finds its key
unused gets an empty journal. What was missing was the warning when the organiser has no key of a *witness*. Such a node now counts as down, and both the organiser
and the operators are told.

**After the seal, seven answers are enough**, and seven votes to skip. Otherwise one lost journal and three silent liars stop the board for good, with every ballot on it.

| liars | lost journals | result | states |
|---|---|---|---|
| 4, before the seal | 1 | no fork | 49,272 |
| 3, before it, in view 3 | 2 | no fork; eleven minutes, so not among the tests | 3,382,013 |
| 3, after it | 1 | no fork | 79,473 |
| 4, after it | 0 | no fork | 214 |
| 4, after it | 1 | a fork | |
| 4, at or below the seal | 1 | no fork, so no receipt is dropped | 152,696 |

The model demands that the bound be at least the seal's view. The first code did not: a node that kept its blocks knew the seal from those, and took its bound from the
seven answers alone. `a_restored_node_that_holds_the_seal_never_votes_below_it` pins that.

**What the model leaves out.** A node gets all its answers at one moment; the random simulation interleaves them. It has no old journals, which count as
dishonest nodes. It checks safety only.
