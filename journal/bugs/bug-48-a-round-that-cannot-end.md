# Bug 48: a round that could not end did not say so

2027-01-06. In force. Fixed.

**How it showed.** After five lost journals nobody could finish or abort the round, and `finish` waited for ever. Found by the checker of the promises.

**Cause.** Going on would be unsafe, and no command or page acted on the operators' notices of giving up.

**Fix.** A notice has a time, and lapses after a day. A round is *given up* once T + 1 servers each show no progress and list fresh notices of a majority, and no node offers an ending.
One of those servers is honest, so the reader's own clock plays no part. `status`, `finish` and `verify --follow` then say so, and exit with 4. They do not use 5,
since a script may destroy secrets after an abort. The board is untouched, `retire` and `forget` know nothing of it, and a later record verifies as ever.

One liar could have kept everybody waiting by claiming a result. So the commands pass over a claim of at most T servers, unless it comes with a certified block that the others lack.

A tester of the fix got a false "given up" in two ways, each with notices left over from an outage that was mended. Liars and one server that was cut off outvoted those that showed progress,
so T + 1 of those now prevent it. And `status` took a strict round's short wait for confirmations for a standstill, so it now looks twice, as `finish` did. If the board has forked, the commands now say that too, and exit with 3.

**A short wait is no standstill.** The pages looked once, and so still said it in that moment. Two looks would not have been enough either, since a seal can be held back for a minute.
So the node says that a wait is `recent` for its first 90 s, and nobody counts such a wait. The pages look twice all the same, since an answer may be lost.

A tester of that fix mended an outage that spanned the cutoff. The held seal that followed was in the same stage, so it inherited the outage's age, and the round was called given up a minute before its result.
A node now sums the time for each thing that it waits for. Starting again at each change would let a node that comes and goes keep a long wait recent. The tests in `server/src/node/status.rs` have both.

**The comments.** Published answers counted as a result, so a round that stopped in its comments was never given up. Once T + 1 servers have the answers, only an ending counts now,
and the commands and the pages say that the comments are given up and the answers stand. `verify --follow --answers` and `status --until answers-published` go on to their goal.

**The pages** follow the commands' rule. They check a claim of a result against a block, and no longer count a server that has not caught up as going on. The ballot page and the checker may call only servers, and so do not hear witnesses. The ballot page
still sends a waiting ballot, which counts if the board does come back. The public page gives its own node's word, as it does for everything.

**Tests.** `tests/cases/operators/bug_48_a_round_that_cannot_end_says_so.py` has the three commands, `retire`, `forget` and the lapse. `client/tests/liars/status.rs` and `web/test/unit/notices.test.ts` have the liars.
`web/test/browser/standstill.test.ts` stops a real board beside a liar who claims a result, and reads all four pages in Chromium and Firefox.
Run again with `give-up` added, the checker's five lost journals end each of the three commands within seconds, and those that were already waiting within half a minute.

**Cost.** The notice's format changed, and with it the heartbeat. Operators must repeat a notice each day, and after all nodes have restarted. A follower asks each server for its overview every 20 seconds.
A page takes 5 s longer to say it, and a liar that does not answer can make that two minutes. A round that only waits is given up 90 s into the wait at the earliest.
