# A million readers

2027-01-05. In force. [floods-among-members](floods-among-members.md) replaces the auditors' quota.

## The problem

Every member may look at the result in the same minutes, while the comments are still being mixed and auditors are downloading. The public page fetched 6 kB of
status each second. Each visit scanned all the comments, which were held in memory, on the auditors' quota and on the mix's threads. `/v1/roll` was 77 MB with no
quota, and `HEAD /v1/blocks` cost 15 ms. Only blobs and the page itself could be cached.

## What was built

| | before | now |
|---|---|---|
| status | made for each request | `/v1/overview`: made once a second, compressed, and without the fields that always change |
| summary, winners, counts | made for each request, or once for ever | made once for each result, so a remix replaces them |
| comments | all in memory; a page was a scan | a checked scratch file; a page reads 64 comments or a few times that |
| search | the auditors' quota, the mix's threads | its own quota of 8, one at a time at the lowest priority, resting three times as long as it works |
| roll and old blocks | no bound | the auditors' quota, and 64 MB/s together; `HEAD` reads nothing |
| all that the page fetches | no bound | 32 Mbit/s, and 8 during the mix |
| its large downloads | no bound | 192 Mbit/s, and 8 during the mix or while an auditor fetches blobs |
| new connections once voting has closed | no bound | 300 a second, besides recent auditors |
| the page's polling in the mix | each second | each 3 s; 12 s with no news; up to 60 s after failures; 5 minutes once verified |

We chose a fixed rate over a priority, because a node can order its own threads but not its link. The rates are a judgement about a link of 100 Mbit/s, and no alternatives were measured.

## What failed

- **Refusals had no bound.** With only a rate for answers, 160 connections drew 82,000 refusals in 3 s. The test's bound on bytes caught it. A refusal now closes the
  connection, so the reader must pass the port's door again.
- **nginx locks only new entries.** When a crowd met entries that had lapsed, 93 of 1,800 requests reached the node, where the test allowed 12. `proxy_cache_use_stale updating`
  stops that, but can serve a hidden comment of any age. With the time in tens of seconds in the key, both bounds hold.
- A cache must also keep "there is no result yet", or the crowd passes through it just when the mix runs. It must not keep "busy", which is about one reader.

## Measured

`bench/readers.py`: four servers, a witness and the auditor on two cores of a crowded host, with 4,000 ballots and 1,000-byte comments. The runs are in
[readers.csv](../bench/results/readers.csv). They are too few to rest on.

| visitors a second, over four servers | result, s | verified, s | a server's cores, once the record is verified |
|---|---|---|---|
| none | 6.0, 6.2 | 6.2, 6.3 | 0.016 |
| 500 | 8.7 | 9.0 | 0.13 |
| 800 offered, of which a slower generator sent 350 | 9.1 | 9.2 | 0.12 |

**"Never slows the mix" is missed.** The crowd costs each server about a tenth of a core, most likely in handshakes, which run above the mix's priority. Here a server had half
a core, and the mix took 40 to 50% longer. On two cores of its own, at the door's full rate, we expect a tenth or more: that is an extrapolation. The auditor ended 0.1 to 0.3 s after the result either way.
A lower rate at the door would help, at the cost of members who come late for their receipts. No run of the earlier code succeeded, so there is no comparison with it.
Runs that overlapped another were thrown away.

## What is left

- With no cache, nine servers take about a thousand new visitors a second, and a quarter of that during the mix. A million at once need caches.
- A node cannot tell an auditor from a flood that asks for blocks and blobs. Addresses in `bundles_from` have a quota of their own.
- `/v1/status`, the manifest and a small result have no rate, only the reading threads' low priority.
- While one round of a host is open, or within an hour of opening, the host's door has no such limit.
