# Bug 30: liars who let no block become final keep an absent node from ever catching up

2027-01-06. In force. Open.

A reviewer of the board had liars vote for blocks and withhold their votes to finalize, while one honest node was away. After 699 s a node held 937 MiB, and the absent one never caught up.

**Cause.** Each block's proof holds every later header up to the certified one. So room grows with the square of the wait, and in the end a proof fits in no message.

No fix was tried, for lack of time. One would store a certificate once for each run of blocks, and send a block apart from its proof.

**Test.** `known_issue_30_liars_who_let_no_block_become_final_while_a_node_is_away_cost_little_room` shows the growth: 310 empty blocks take 4.6 MB. It does not go on until the node is lost.
