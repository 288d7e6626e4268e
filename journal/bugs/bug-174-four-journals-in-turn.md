# Bug 174: three journals lost while a fourth node rejoined stopped the board for good

2027-01-06. In force. Fixed.

**How it showed.** Seed 104 of the board's random faults made no progress, once other changes had redrawn it. The full tests found it. There the fourth node was a liar, whose own false vote made it doubt its journal.
Four honest nodes do it too.

**The cause.** A node that had one view of silence left told its peers that it remembered. That was true, and so three others took their bounds from eight who remembered. Each of the four then waited for eight votes to skip
that view, and only seven nodes could vote.

**The fix.** A node says that it remembers only once it may vote in the current view (`board/src/join.rs`). Until then it says that it has lost its journal, so the others rely on the seven, as when four are lost at once.
No rule on voting changed. `models/Rejoin.tla` checks safety under the earlier, wider rule, and checks no progress.

**Tests.** `three_journals_lost_while_a_fourth_node_rejoins_do_not_stop_the_board` fails without the fix. The random faults pass unchanged, with 512 seeds.

**The cost.** A rejoining node helps others to rejoin one view later.
