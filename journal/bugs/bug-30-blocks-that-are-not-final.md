# Bug 30: liars who let no block become final keep an absent node from ever catching up

2027-01-06. In force. Fixed.

**How it showed.** A reviewer of the board had liars vote for blocks and withhold their votes to finalize, while one honest node was away. After 699 s a node held 937 MiB, and the absent one never caught up.

**The cause.** Each block was stored and sent with a proof that held every later header up to the certified one. So room grew with the square of the wait, and in the end a proof fitted in no message.

**The fix.**

- The store keeps one certificate for a run of blocks, and puts a proof together when it is wanted. Replays read blocks without proofs.
- History carries no lists of headers. A run that fits in no answer is sent from its end backwards, so that each block is proved by its child (`board/history.rs`).
- Past 64 blocks that are not final, the pause between blocks grows to 4 s (spec 2.5). A hard limit would stop the board for good, since only a new block can make the others final.
  Those pauses do not count as rest, so status still says that the board has stopped.

**Tests.** `liars_who_let_no_block_become_final_while_a_node_is_away_cost_little_room`, `a_board_whose_blocks_do_not_become_final_slows_down_says_so_and_recovers`,
and `a_node_catches_up_across_a_run_of_fifteen_thousand_blocks_with_one_certificate`.
The first fails if each block is stored with its own proof, the second without the pause or if the pause counts as rest, and the third if a long run is not sent backwards.

The reviewer's case was played again with real processes, with 170 blocks in place of 3,000, which would now take hours. They took five minutes. A node stored 1 MiB and held 77 MiB, and the absent one caught up.

**The cost.** The nodes' messages for history changed. Such an outage ends up to 4 s later, and the returning node needs a round trip for each block that is not final.
The published format stays, so a receipt or a page of blocks from such a run still lists the later headers. That is at most 130 kB for each hour of the outage, where it was over 1.3 MB.

**Long receipts.** A receipt has 92 bytes for each later block of its run. The client library took 256 KiB and the pages 1 MiB, so after two and eight hours of the attack a counted ballot had no receipt.
Higher limits would only put that off, and let each liar send more. Now the limit grows fourfold whenever T + 1 servers have exceeded it, since one of them is honest (`client/receipt_limit.rs`, `net/servers.ts`).
That holds for submissions, look-ups, changes and the key. The pages read a saved receipt of up to 256 MiB.

`a_receipt_is_taken_after_hours_of_blocks_that_were_not_final`, `too_few_servers_cannot_make_the_client_read_a_long_answer` and their twins in `servers.test.ts` show it, with up to 60,000 later headers.
They replace expected failures in which one server alone had the long receipt, which is just what a liar would send.
With a fixed limit, the tests of long receipts fail in both languages. If T servers can raise it, the pages' test fails, but the client's did not, since it never asks a server twice.
`too_few_servers_raise_no_limit_however_often_they_are_asked` does, and fails.

Such a receipt is downloaded in part from T + 1 servers for each step of the limit, and liars can then send four times its length. A page must still get it within its 30 s for one request.
