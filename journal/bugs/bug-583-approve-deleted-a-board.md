# Bug 583: `approve` deleted a meeting's board

2027-01-09. In force.

**How it showed.** A tester of the roles' guards ended a series, proposed it again, and then corrected that proposal onto a new register. Each `approve` deleted the old board without a word, with an open vote and an earlier result on it.

**Cause.** `approve` took "this proposal is not on that board" for "that board never started". It looked for other users of the register among proposals, and a chair's votes have none. It also removed an aborted round, and with it the public record of the abort.

A reader of the code suspected a second way in. A board counted as not started if M − T servers answered and at most T showed a block. Three liars and three absent servers of nine made that true of a live board.

**Fix.** `approve` removes no register. It removes only earlier proposals of the vote that never opened, and names each before it asks. "Not started" now takes M − T servers that say so, and a node that has itself seen a vote of the series believes none of them.

**Why it removes anything.** A server that has approved the old proposal would post that approval if the old board started later, and the vote would run twice. Taking back only the approval would leave the secret of a round that never had a key, and an alert about it.

**Tests.** `a_correction_on_a_new_register_keeps_the_old_board_and_its_aborted_round`, and `liars_and_silence_do_not_make_a_board_look_unstarted`.

**Cost.** An abandoned register keeps its roll on the disk until `parmix retire --remove`. While T servers are away and another shows a block, a correction of the list must wait.
