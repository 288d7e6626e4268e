# Overload and floods, played again with their old limits

2027-01-09. In force. Bugs 27 and 55 are open in part.

A reader of the tests found that two cases had been called mended once they were made easier. [Bug 27's](bugs/bug-27-overload-at-the-cutoff.md) was given 600 s of extension for 2 s, and [bug 55's](bugs/bug-55-floods-from-shared-addresses.md) was given nginx.
Both old workloads are back as expected failures, beside the easier ones. Each figure here is one run on six cores, with release nodes unless it says otherwise.

## A flood from members' addresses (55)

4,500 browsers vote in 45 s. The ports of three servers share one core, and the flood ends 3 s after the close.

| | left out | receipts at p99 |
|---|---|---|
| no front, no `auto_extend`; two runs | **119 and 90** | 24 s in the second |
| the same with no budget for addresses in debt, in the `dev` profile; two votes | **94 and 117** | |
| no front, the default `auto_extend` | 0, and the cutoff moved by 20 s | **37 s** |
| nginx, no `auto_extend` | 0 | 0.46 s |
| the same on four cores, with 30 busy loops | 4,284, in a void run | |

**The first row was a case in `mended/`, and it fails.** It had last passed before the lab's pages asked for the opening. Those left out had had no T + 1 answers a second after the close, so they had not seen the ballot, and the lab [blamed its own host](bugs/bug-810-starved-browsers.md).
That half of the case is now an expected failure. The mended one plays rows three and four.

**The attempt** was to drop the budget, which [we had expected](rationing-by-credential.md) to end the long waits. It gained nothing here, and the nodes used the same 67 s of CPU. A handshake comes before any credential, so a flood that outruns the core takes its share of them.
We did not shorten the page's pause after a failed request for the opening, which grows to 10 s. That might rescue these members, but every waiting page would then call several times as often in an overload.

**The 506 ballots that were once lost behind nginx** were in a void run on crowded cores. The last row repeats that with the lab's new meter: the browsers' one process was starved for 94 s, and the nodes used 6 s of CPU in the window. With cores it was never starved, and lost none.

## Overload past the allowance (27)

Six cores cannot play the case's 22,000 browsers, which ran out of files. So neither form of it has a verdict at full size. We played 4,000 in 10 s against three servers, with 30 busy loops on the ports' core.

| allowance | left out | the cutoff moved by | the longest wait |
|---|---|---|---|
| 600 s | 0 | 120 s | 96 s |
| 2 s | **3,188** | nothing | |

The ports took about 45 members a second throughout. No design takes 4,000 in 22 s at that rate. The old case also asserted that the servers use the 2 s. They no longer can, since they consent only 2 s after the cutoff, so that line is gone.

## 5,000 browsers a second

[Two such runs](allocators-and-receipts.md) ran out of memory, and a fault in the nodes was not ruled out. We played that workload with the busiest of nine servers killed, and the default `auto_extend`.

- At 500 a second for 30 s, all 15,000 were counted, with receipts in 0.49 s at p99.
- At 5,000 a second for 4 s, the browsers' processes grew to 18.9 GB, nearly a megabyte a member, while all the nodes stayed at 1.4 GB. Of 109,000 sockets, 11,015 had bytes that a browser had not read, and 22 that a server had not.
  The servers knew that they were busy, and had extended the vote eight times when we stopped it after four minutes. No browser had reported an outcome.

So the memory was the lab's, and the nodes did not seal. Whether nine servers carry that rate is still not shown.
