# Testing the speed work, and the mends beside it

2027-01-10. In force. It follows [testing-the-first-mends](testing-the-first-mends.md).

Three testers and two readers, who had written none of the code, tried it while it was being changed.

| who | what | finds | of them, caused by our changes |
|---|---|---|---|
| a tester of the first mends | the desk, the upgrade, `preflight` | 14, of which 12 in the desk | 6 |
| a tester of the next mends | the desk after a take-over, changes of bodies, late openings | 11, of which 9 in the desk | 4 |
| a tester of the speed work | the port, the proof of the opening, short blobs | 2: bugs 1611 and 1640 | 2 |
| the run of 2.4 million browsers | | 3: bugs 1601, 1602 and 1611 again | 3 |
| a reader of the changed tests | | bug 1610, and seven tests that were weaker | all |

Bugs 1602 and 1731 are open, and 1601 in part. The others are mended. **The desk has still not settled:** each pass has found nine bugs or more in it.

A second reader found five of the seven tests restored, and gave the edits for the other two, which we made.

## The independent check

It ran on a release build from before the mends of bugs 1601, 1610, 1611 and 1640, on a host with a load of 60 to 470.

| scenarios | verdicts |
|---|---|
| within the tolerated faults | 25 passed. Three were too slow for P8, with a p99 of 1.16 to 1.38 s, at a load of 400 or more. None lost a ballot or gave a wrong answer |
| under load | all 4 passed |
| power cuts with torn writes | 2 passed, and one was stopped with no verdict |
| the same with 200 constituencies | too slow for P8, and **the judge called P14 broken.** The tester found only blobs outside the record missing, after the result, and takes it for the judge's error. Nobody has checked that |

## What no tester has seen

- The repairs of bugs 1721 to 1730 and 879, and the mends of 1601, 1610, 1611 and 1640.
- The mends of 1422, 1483, 1699 and 1701 were in the second tester's list, who reported nothing of them.
- Nodes of 0.6.0 beside new ones, connections that rest for minutes, and a liar who hides a chair's close behind a proof of the opening.
- Kills between the serials of one write, the console's tickets, two issuers' notes, and false extensions by a server that calls itself.

## Leads

- Short blobs are made durable by `syncfs`. The rig for power cuts did not see that call, and hundreds of blobs were then damaged. A file system in user space may ignore it in the same way. A `syncfs` that fails was not played either.
- After the upgrade, `propose` once took an unchanged file with `close` for a correction.
- A chair's call may escape the limit on counts. Earlier votes' reports may go stale when totals change. The conversion of a desk may mispair addresses of several columns. All three are by reading.
- The case of bug 753 once hung while it waited for one-time keys, and did not in 42 more runs.
- Two comparisons with Firefox and bug 682's case with nginx each failed once on a starved host. One race in the tap is mended, and the rest is unexplained.
