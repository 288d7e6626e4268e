# Twelve million ballots on uneven machines

2027-01-08. In force.

## The question

One 32-core host cannot hold eleven copies of this round, give each node a disk and a link of its own, or lose power. So these need separate machines:

1. On servers of 8, 8, 8, 4, 4, 4, 2, 2 and 1 cores, are 12 million ballots of a roll of 52 million verified within 2 minutes of the close, in 2 GiB a node and 12 GB on the smallest? If not, what sets the pace?
2. Do 2.4 million with comments take 20 s on fast servers, 30 s with three lost, and 200 s on small ones?
3. Does the large round survive three lost servers, a power cut of all nodes, a cold restart and an empty disk, with every output right?
4. What gives way first at 30 million?

The smallest set that answers one of them is nine servers, two witnesses, an auditor and two machines of clients.
