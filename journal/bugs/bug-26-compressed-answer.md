# Bug 26: one liar kept a member in Chromium from voting

2027-01-06. In force. Fixed in part. A part stays open, in Firefox.

A reviewer of the casting had a member's first server answer the look-up with 169 KB of gzip, three deep, around empty blocks. No byte ever came out, so the page's
limit on length never applied. Chromium's networking stopped, to every host, and cancelling the request did not free it. The ballot was unconfirmed 45 s after Cast.

**Cause.** The pages let the browser accept compressed answers from servers that may lie.

**Fix.** Every request of the ballot page, the checker and the audit page carries `Range: bytes=0-`, with which Chromium refuses a compressed answer. That includes the result
and the record, or the liar could stop the browser there. The pages take 206 for 200, as nodes and caches then answer so, and 416 for an empty file.

Firefox 153 unpacks the answer all the same, and a page cannot prevent that. Two things followed, and both were measured:

- A worker's download is unpacked where it freezes the page. One such answer stopped the audit page, so the page now downloads for its workers.
- The page's own downloads are unpacked on other threads, which go on after a cancellation. After about 25, no further answer was read. In a long outage three liars
  could send that many, so look-ups, ballots and the audit's surveys pass over a server once five of its answers were cancelled unfinished.

A tester of the fix got round that limit in two ways, with the status 416 and through "Ask the servers why". Both now count.

**Tests.** `web/test/browser/liars.test.ts` casts, reads the result and audits past such a server, in both browsers. `web/test/unit/request.test.ts` has the statuses and the
limit of five. The reviewer's case, with 9 + 2 nodes, now casts. The client library is built without decompression.

**Cost.** The summary and the winners come uncompressed, about a kilobyte for each constituency, so a page waits 30 s for them in place of 5. A browser too old to know
that `Range` is safe makes a preflight. In Firefox each such answer still keeps a core busy until the browser is closed.

**Later.** The audit's downloads and the reader's presses of "Look for the result" had no such limit, because an honest node's long answers are cancelled too. Since
[bug 125](bug-125-the-page-stops-sending.md) a page knows an honest answer to be plain, so all its requests now share the limit. "a waiting audit takes fewer endless answers from liars than Firefox can unpack"
in `web/test/unit/transfers.test.ts` failed before that.

**Reloads.** A reload started the count again, while Firefox went on unpacking, so three liars passed what it bears at the second reload. The count is now in the browser's storage, by round and node,
and every tab shares it. The next user of the device inherits it, as they inherit the unpacking. Nothing is stored unless an answer that may be compressed is unfinished.
If T + 1 servers are at the limit, one is honest and has a proxy that drops the mark of a plain answer, so a new load forgets all counts.
"a reload of a page takes no more endless answers from a liar" in `web/test/unit/request.test.ts` failed before that, and `liars.test.ts` reloads a real Firefox.
A request that is cancelled before the page has seen its answer does not count. We measured that Firefox did not go on unpacking such answers, even if they had been sent while the page was busy.

**The cost of that.** Up to T honest servers behind such proxies can stay passed over on a device for the round. Each site has its own storage, so the ballot page and the scrutineer's
pages each take five answers from a liar, and a browser that stores nothing still starts again at each load.

**What stays open.** With three liars, a member who meets the limit on both sites in one session of Firefox has had 30 such answers. No page can see another site's count. A limit of four
would give 24, with no margin and more risk to honest servers. `known_issue_26` in `web/test/unit/request.test.ts` counts them. Chromium and `parmix verify` are not affected.

**Still open on 2027-01-10.** Three liars' endless answers can stop Firefox from reaching any server. Expected to fail: `known_issue_26`.
