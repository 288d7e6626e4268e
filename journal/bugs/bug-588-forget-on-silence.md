# Bug 588: `forget` destroyed the desk of an open vote

2027-01-09. In force.

**How it showed.** A tester of the operator's tools ran `forget` while a later vote was open and the nodes could not be reached. It also happened with every node up, during and after a change of bodies. A reader of the code added a later vote under an embargo.

**Cause.** No answer counted as "no vote is left", and so did a local clock past the register's term. The question ignored a successor, and took every sealed round for over.

**Fix.** The desk is offered only if M − T servers that have caught up show nothing left. T + 1 could be the liars and one server that lags.
A successor, a sealed round with no result yet, and a series of this folder that the board has yet to list all keep it. If it is kept for silence or for a successor, the command and the console say so, and what to do.

**Bug 163** wanted the desk gone after `finish`, with no node up. But one vote's result cannot show that no other vote needs the desk. The letters still go with no node up, and the desk takes `--everything`. That bug's case now checks those three things.

**Tests.** `the_desk_is_kept_for_a_later_vote_under_an_embargo_and_while_the_nodes_are_silent`, and `only_a_board_on_which_every_vote_has_ended_frees_the_desk`.

**Cost.** Once more than T servers are gone, the last `forget` needs `--everything`, which the console lacks.

**A second hole.** A tester of the fix ran `forget` in a copy of the desk while new bodies were approving a vote. No board that the copy knew of listed it.
So a register's status now has `unlisted`: the live proposals on its roll that the node holds. That also covers a later vote that no server has approved. Only the question's warning covers a vote that is not yet proposed.
