# Bug 29: a clock that is put back takes its node off the board for as long as the step

2027-01-06. In force. Fixed.

**How it showed.** A node's clock was an hour fast, and was put right. The node then took no part in the board, and three more faults stopped the vote with every
clock right. A reviewer of the board and the checker of the promises each found it.

**The cause.** The board's links got the time of day for their rate limits. After a step back they passed nothing until the clock had made up the step.
The lab adds its clock offset above the links, so no test could see it.

**The fix.** The links' clock is the time of day at the start plus the monotonic time since, in `board/port/context.rs`. Deadlines and the dates of blocks stay on the time of day.
The engine's clock already never went back, and the board's other timers take a step back for a long wait that is over.

**Tests.** `nodes_whose_clocks_are_put_back_stay_on_the_board` steps the time of day of five real nodes back by half an hour. Before the fix no ballot got a receipt afterwards.
The two scripts that first showed it now pass.

**The cost.** None that we saw.
