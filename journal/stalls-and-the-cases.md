# Stalls, slow disks and the cases

2027-01-10. In force. It goes on from [ci-on-a-noisy-host](ci-on-a-noisy-host.md).

**The problem.** A full run of CI had about one failure by chance in a thousand jobs. Plain repeats cannot find that in an hour, so we read all 464 cases, the rig, the browser and console tests and the Python tests that play rounds, and ran them under two kinds of disturbance.

- **Slow syncs.** Through `LD_PRELOAD`, each sync of one node takes 20 to 100 ms more, and one in 400 of any node takes up to 1.5 s.
- **Stalls.** All of a job's processes are stopped for 0.3 to 3 s, every 20 s on average.

Up to 12:05 they shared 12 cores, of a host with a load of 250 to 740. That is about twice CI's crowding.

| what ran | how | runs | failed |
|---|---|---|---|
| every case | slow syncs | 464 | 6, all in one minute in which the host had no process ids left |
| every case | stalls | 464 | 2: 846 and 922 |
| cases about readiness and the cutoff, and those that we had changed, between the mends | stalls | 46 | 3: 884, and 789 twice |
| 789, 846, 884 and 922, after the last mend | stalls | 10 | 0 |
| the five expected failures, and five cases that need a liar's luck or a lost blob | crowding alone | 100 | 0 |
| the four newest cases | slow syncs | 20 | 0 |
| every browser and console file | slow syncs | 43 | 1: `generator` |
| `generator`, before its mend | crowding alone | 2 | 2 |
| `generator`, after it; only two at the same load | crowding, or slow syncs | 9 | 0 |
| twelve browser and console files, and the pages' unit tests | stalls | 13 | 0 |
| the checker's and the verifier's tests with real nodes | crowding alone | 3 | 0 |
| the 60 property tests of `new-cases`, with fresh seeds | 400 to 500 seeds for the quick ones, 9 for the slowest | 17,099 | 0 |

The change of version to 0.6.0 broke nothing.

## Causes

**A fresh Firefox is slow, and the page hedged.** `generator` holds the lab's requests against a real browser's. Its taps take 300 ms, and the page asks a second server after a second. A Firefox that has just started used up the rest.
A page's timers now wait for the answers of servers that do answer, so only a silent one sets off a hedge. That test therefore no longer notices a hedge that is too short but over 300 ms; `timing.test.ts` does.
Once it was the lab that hedged. We think that a tap saw the ballot late, and so took a slow receipt for a prompt one. Promptness now counts from Cast. We did not see that failure again, before or after.

**To the servers, a stall of a second is an outage.** They rightly begin the closing period again, and are rightly unready for a few seconds. Cases 789 and 922 then found the cutoff moved, and 846 and 884 found a node unready.
A thread of the rig now notes stalls. Only after one, `/readyz` is asked again, and the cutoff may be one period later than the stall.

**Signing in Python ate a margin.** A page is missed after 9 s, and case 789 left 7 s between two presences, and then signed them: 0.25 s on a quiet core, and about 2 s on a crowded one. It signs beforehand now.

## Found by reading, and never seen to fail

| where | the race | now |
|---|---|---|
| the rig's `skip` | Nodes read their clock's file every 50 ms, and 713 ran `preflight` at once | It waits for each node's clock |
| the rig's `within` | A stall across the deadline cost it its last look | It looks once more |
| `taps` | A tap had 550 ms to spare | The animation is stretched, and moved on by the planned gap |
| `connections` | Pausing the page's clock failed if that took a second | The clock starts well behind |
| 680 in Chromium | A click had 1 s to beat the close | The story is 4 s earlier |
| 634 | It had to catch `0:01` or `0:02` on the projector | It reads the countdown once |
| 625, 644 | Fixed waits for a page. 644 is an expected failure, which a blank page would have passed | They wait for the screen |
| 682, 778, 789 | Set-ups in windows of 25 to 50 s, less a closing period | 45 to 70 s |
| `checker/python` | Two jobs could install its packages at once. Four tries of that did no harm | A lock |

## Wrong turns

- We first took a stall from the nodes' own logs. A second reader objected that a fault which froze every server would then excuse itself.
- We gave 884 ten seconds to be ready, which would have passed a readiness that comes and goes. It has its one look back.
- We expected the cases that need a remix or a blamed liar (675, 683, 712, 727) to hang on the dice. Each passed 12 times in 12, which leaves room for a failure in ten.

## What is left

- **Process ids.** With the host's 32,768 used up by several hunts, a node cannot start. The runner starts no job above 60%, but does not control other work on the host.
- The lab in `generator` has a real clock, and 0.7 s to spare in a look-up.
- 582 casts 2.5 s before a close, 635 gives a page 2 s, and 753 has 5 s. Those limits are what they assert.
- 51 takes one newcomer in twenty for a member of its crowd, and allows five in twenty. By calculation it fails once in 4,000 runs.
- `new-cases` draws a fresh seed in every run, on purpose. Its slowest tests had only 9 to 15 seeds here.

## One more, in the last run

The release's commit passed CI once, and then failed in case 717. The case waited until one server called the board lost, and `propose` needs two. The restored servers said so a second later, and by then the proposal had gone to the lost board.
The case now waits for all five nodes, and asserts what it did. We inferred the cause from the nodes' logs, and did not force it. Nobody else has read the change.
