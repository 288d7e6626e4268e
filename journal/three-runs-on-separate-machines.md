# Three runs of each large round on separate machines

2027-01-08. In force.

## The question

[The earlier figures](twelve-million.md) are single runs of three commits. One host cannot give each node a disk, a page cache and a link of its own, or lose power. So these need separate machines:

1. With every node held to 2 GiB, is each of 12 million timely ballots now counted ([bug 460](bug-460-a-roll-outside-the-cache.md))?
2. In three runs on new seeds, how long do 12 million take, clean and with the faults, and is every output right? Does [the ration of relays](second-copies-in-a-rush.md) keep receipts quick?
3. On the same machines, in turn, how do 2.4 million compare with 0.3.0, clean and with three servers lost?
4. How long does an auditor wait who starts at the cutoff, and how long do small servers take?

Each round needs nine servers, two witnesses, a judge and two players. The runs go side by side.
