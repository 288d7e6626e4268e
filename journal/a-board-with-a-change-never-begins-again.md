# A board that has taken a change never begins again

2027-01-08. In force.

**The problem.** If every node that held a board loses it, the nodes cannot tell that from a board that never began. They were allowed to begin it again until the opening, since no ballot was at stake. But changes to the roll
were, so a revoked member could vote ([bug 61](bugs/bug-61-lost-changes.md)). The issuer put lost changes back at its next command, which bred bugs 149 and 175, and left the time until that command.

**The wrong guess.** That entry says that no fix is possible. Its argument takes for granted that a board may begin again at a time when changes are valid. The two times can be made disjoint.

**The rule.** Under version 4 a change is valid only once a block has passed `deal_by_ms`. That is a rule of the state machine, so it rests on a quorum's clocks, and both verifiers check it. A node takes a board for unstarted only
while its own clock is more than five minutes before `deal_by_ms`. Beginning again takes nearly every node, so losing a change now also takes their clocks to be over five minutes slow.

The slack is on the nodes' side, and not on the desk's. A desk in a short round therefore waits for nothing, and such a round gives up beginning again.

**Options.** Never beginning again would also do, but a federation whose nodes are all restored before their first start ([bug 189](bugs/bug-189-all-restored-and-no-cure-in-the-guide.md)) would lose its round for nothing. Taking changes only from the opening would keep the old window,
but lost letters are reported in the three weeks before it.

**What it costs.** A desk waits until `approve_by`: by default three days after the proposal, and never past the opening. Letters exist from the last approval and spend days in the post, so little of that is felt.
`invite` prints the time, and a desk that asks sooner is told the time and the reason. And five of eleven journals lost between then and the opening now stop the round, as they do after it. The vote is then held again.

The lab's rounds open within a minute, so its rehearsal of eleven nodes that were all restored before their first start could no longer pass, and is gone. The case of bug 189 plays that with five real nodes and a later
`approve_by`, and the board's simulation with eleven.

**The model.** `models/Rejoin.tla` has no clock. Its fourth case is enabled whenever no honest peer shows a certificate, which includes every run that the narrower rule allows. So only a comment changed.

**Tests.** `a_board_that_has_taken_a_change_never_begins_again` was the known issue. `a_desk_is_told_to_wait_while_the_board_could_begin_again` has the other side, and the corpus has `change-before-deal-by`.
