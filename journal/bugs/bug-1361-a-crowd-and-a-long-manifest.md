# Bug 1361: fifty members kept each other from a long manifest

2027-01-10. In force. Fixed in part.

**How it showed.** A tester of the limits had fifty pages open a later vote whose manifest had 4.4 MB. After 157 s, 49 had no ballot. The servers had sent 2.4 GB, where 218 MB were needed.

**Cause.** Three habits that suit a small answer met a large one. A page asked one more server each second, even while bytes were arriving. It dropped each request after 30 s. And it kept nothing of a dropped one. A node shares 32 Mbit/s evenly among readers, so with over 120 MB wanted at once no request ever ended.

**Fix.** A node serves ranges of `/v1/files/ID`. A page asks for the first 16 KiB as before, which is the whole of most manifests. For the rest it stays with one server, resumes after a break, and has a timeout that each byte renews. `web/README.md` has the rules.
A node also reads and parses a file once for a crowd that asks together, where it did so once for each of them.

The hard part is that a page cannot tell an overloaded server from a liar who drips.

| option | why not |
|---|---|
| Ask no further server while bytes arrive | One liar who sends a byte a second keeps the ballot from a ninth of the members |
| Ask further servers below some rate | In a crowd or on a thin line every server is below it, and each page fetches nine copies |
| Take different ranges from different servers | Only the whole file has a hash, so one liar spoils every try and is never named. A tree of hashes would be a new format |
| Have the node finish a few downloads before it begins others | It halves the average wait and leaves the last member's. Slow readers would hold the places, and a waiting page still cannot tell who lies |
| Send each page only its own region's questions | The round's id is the hash of the whole manifest |
| **Sample another server at doubling intervals, and keep it only if it is far faster** | Chosen. Liars cost seconds, and a crowd wastes a few samples each |

My first version paused for 1 to 4 s after each break. Meanwhile nothing flowed, so samples were promoted, and a line that broke every 256 KiB fetched four copies. It now goes on at once if the last request brought anything much.

The second version was played with 2,000 members, who ran the page's own code against four real servers, for a manifest of 4.1 MB. The servers sent at their full rate throughout, stayed ready, and held 122 MiB. But 8.2 GB were needed, and when we had to stop the run after 693 s they had sent 11.2 GB and were still sending. The run did not show how many had the file by then.

The likely cause is that a page judged its server by the few seconds of one sample. Addresses that share a place in a node's line get every second or third turn, so such pages took on a second server for good. With uneven turns in the simulation, 90 members fetched 116 copies. A page now judges by all the time since the sample before, allows for one piece on its way, and asks for four times the speed. That gives 106 copies, and 100 with even turns. **The 2,000 were not played again.**

**Cost.** A manifest of over 16 KiB takes one more round trip. The fifty pages now all have their ballots, for 249 MB, which was measured with the second version.

**Tests.** `web/test/unit/download.test.ts` plays a crowd, breaks and four kinds of liar in simulated time, and counts the copies sent. The tester's case is in `tests/cases/timed`.

**Packed.** A manifest went uncompressed, since a browser unpacks a liar's answer without a bound. A node now also serves it as a gzip file, in ranges, and the page unpacks that itself in steps of 4 KiB, up to 16 MiB.
One of up to 16 KiB [comes with the opening](../one-server-proves-the-opening.md), outside the readers' rate.

| manifest | bytes | packed | members a second, at the default rate of nine servers |
|---|---|---|---|
| 425 regions of six candidates, each with 1,000 characters of real prose | 2,902,076 | 920,086 | 12, and now 39 |
| the same with names alone | 175,072 | 26,417 | 206, and now 1,360 |

The sizes are gzip's, for JSON of that shape. The rates are worked out from them, and were not played. `web/test/unit/packed.test.ts` counts the bytes, and has a file that unpacks to too much.

**Left.** Each page still fetches all regions' statements, because the round's id is the hash of the whole manifest. The cure is a manifest that names each constituency's questions by a hash, which changes signed bytes.
Safari before 16.4 fetches it unpacked. A liar who sends a false file just fast enough not to be outrun can hold a page for up to 16 MiB.

**No test shows it.** Only a benchmark shows it.
