# Bug 167: a liar's empty pages kept a download from the board

2027-01-06. In force. Fixed.

**How it showed.** Three liars answered each request for blocks at once with an empty list, and honest nodes gave 2 Mbit/s. `fetch` exited 4, and `finish` and `verify --follow` still waited after 240 s.
In a live round one liar was enough, if honest nodes took a second or two to answer. Found by a tester of the clients.

**The cause.** A slow download is also asked of other nodes, and the first answer ended it. An empty page counted as an answer, so the honest download was dropped and its node was penalised.
A page of one block did the same.

**The fix.** A page with few new entries is passed on, but ends no download that was asked for before it and is still coming: for 10 s, and then while it keeps up 16 KiB/s.
The others are asked for more meanwhile, so a liar who drips holds nothing up (`get_in_parts` in `client/src/download/sources.rs`).

**Tests.** `empty_pages_do_not_end_an_honest_download` and `pages_of_one_block_do_not_end_an_honest_download` fail without the fix. In the case that first showed it, with three liars, all three commands now end after 50 s.

**The cost.** A silent node is penalised after 10 s, and not after one. Blocks can be downloaded twice.
