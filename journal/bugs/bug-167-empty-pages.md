# Bug 167: a liar's empty pages kept a download from the board

2027-01-06. Replaced by [one-downloader](../one-downloader.md).

**How it showed.** Three liars answered each request for blocks at once with an empty list, and honest nodes gave 2 Mbit/s. `fetch` exited 4, and `finish` and `verify --follow` still waited after 240 s.
In a live round one liar was enough, if honest nodes took a second or two to answer. Found by a tester of the clients.

**The cause.** A slow download is also asked of other nodes, and the first answer ended it. An empty page counted as an answer, so the honest download was dropped and its node was penalised.
A page of one block did the same.

**The fix.** A page with few new entries is passed on, but ends no download that is still coming: for 10 s, and then while it keeps up 16 KiB/s.
The others are asked for more meanwhile.

A tester of the fix found two ways round it. At first only earlier downloads were spared, so a liar who was asked first could wait for the others to begin, and then answer. And a liar who dripped a page
at 60 kB/s held `fetch` for 373 s, also before the fix, since nothing faster had been seen. Now another node is asked briefly whenever a page takes over 1.4 s.

**Tests.** `empty_pages_do_not_end_an_honest_download`, `pages_of_one_block_do_not_end_an_honest_download`, `a_late_empty_page_does_not_end…` and `a_node_that_drips_a_page_steadily…` each fail without their fix.
In the case that first showed it, with three liars, all three commands ended after 50 s. The late pages now take 31 s, and the drip 2 s.

**The cost.** A silent node is penalised after 10 s, and not after one. Blocks can be downloaded twice. On a thin link, a try that is thrown away shares it for 2 s in every 17.
