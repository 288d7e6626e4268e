# The lab's faults for intake, and where a view's time goes

2027-01-10. In force.

**The problem.** Four things that hurt intake could not be played without root or real machines: an outage between members and nodes, lost packets, a slow disk, and a node at half speed.
Runs with 17,000 waiting browsers were void for want of files. And when receipts took 12 s on separate machines, nothing said whether syncs, votes or full blocks were the cause.

| what | chosen | not chosen |
|---|---|---|
| `cut-members` | Each browser holds back its own bytes, connections and hang-ups. A share is picked by the golden ratio, so it is even in time and among those who share addresses | A firewall needs root. A proxy hides the members' addresses. The kernel still answers a server's keep-alives, so a test of those needs the firewall |
| `loss_percent` | Each lost packet delays its stream by a timeout that doubles | `netem` needs root. Ours has no fast retransmit or congestion window, which matters little for a page's short messages |
| `slow-disk` | A preloaded library waits in each sync. The lab carries it within itself | An option of `parmix` would put a fault into the released program, and miss the consensus library's syncs. `strace` stops the node at every call |
| files | More processes when the faults can keep members waiting: six more connections to each server for everyone who comes meanwhile | Chromium really opens that many, so opening fewer would flatter the nodes. Here the limit of 20,000 a process cannot be raised |

A disk that is 20 ms slower or less is no fault to the judge. Otherwise a run with a cheap disk in every node would owe nothing.

**Files.** We played 600 browsers through 45 s in which all nodes stood still, with 3,000 files a process. 0.5.0's lab used one process, and the run was void. This one used six, and it was not. We did not play 20,000.

**A slow disk.** With 20 ms on each sync of five nodes, the median receipt went from 185 to 562 ms. That is once, with the demo's build on a crowded host, but it suggests many syncs in a row.
It also showed that our first test was empty: it asked for 60 ms, which a round with no fault takes too. The test now slows each sync by a second.

**Views.** The board adds up eleven parts of its views, on its own clock, so the simulation can test them. They are counters, since a mean by node over any stretch answers the question.
Work that the engine gives up is not counted, except within a lost view. A guard that counts when it is dropped would see it, but could ask for the time while the simulated runtime shuts down.
