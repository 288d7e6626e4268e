# Preflight's figure for members a second

2027-01-10. In force.

**The problem.** `preflight` timed a visit that pages no longer make, doubled it on a guess, and took one check of a ballot for all that the board does. Nobody had held the figure against a real vote.

**What it measures now.** It plays 256 visits through the real door, with TLS and today's three requests, 32 at a time, and reads the serving thread's CPU time. A second pass with the node's own certificate adds what a dearer key costs.
Three ratios turn that visit into a real node's costs. They come from real nodes, by `bench/capacity.py`, which plays a quiet vote and a busy one on nine servers and reads their CPU time.

| | an idle host, release build, 3,000 a second | a busy host, debug build, 700 a second, five requests | the same, 600 a second, three requests | the ratio in use |
|---|---|---|---|---|
| `preflight`'s visit, µs | 503 | 379 | about 390 | |
| a real visit, µs; in such visits | 816; 1.6 | 1,013; 2.7 | 1,289; 3.3 | 2.2 |
| a ballot at every node, µs; in visits | 111; 0.22 | 96; 0.25 | 151; 0.39 | 0.28 |
| the board by itself, cores; in visits a second | 0.13; 260 | 0.14; 370 | 0.14; 360 | 300 |
| members a second on two cores, with three servers down, by the real nodes | 6,800 | 6,300 | 4,500 | |
| the same by these ratios | 5,100 | 6,900 | 6,700 | |

**So the figure is a quarter too low on an idle host, and up to a half too high on one whose caches others fill.** We first fitted 1.8 and 0.24 to the first two runs. The third was meant to confirm them, and `preflight` said 7,100 and 8,800 in it.
We then raised both, since too high a figure does more harm. No run has tested the new ratios, so the last row is worked out. The first run is nearest to a real server at its peak: at low rates every request finds cold caches.

**A wrong guess.** We first counted the board's costs in checks of a ballot. A check took 153 µs on one host and 65 on the other, while the board cost the same on both, so the figure was 3,600 where the nodes gave 6,800. The board is sockets and memory, as a visit is.

**Not built:** a throwaway vote inside `preflight`. It would need no ratios, but it would take a federation, a key and some ten seconds, in a command that must be safe at any time.

**What is not shown.** The real figure is worked out from CPU time, with a tenth of the cores to spare. No server was driven to it. It takes members to be spread evenly, and to make one connection each.
It is no figure for nine ports on one core. The figures for the disk and the link were not held against a run.
