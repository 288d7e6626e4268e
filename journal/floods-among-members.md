# Floods among the members, readers who stall, and false alarms

2027-01-05. In force, but [rationing-by-credential](rationing-by-credential.md) replaces its cause for an extension. It answers the three open findings of [attack-on-the-port](attack-on-the-port.md), and changes the debtors' budget of [the-door](the-door.md) and the auditors' quota of [a-million-readers](a-million-readers.md).

## A flood from the addresses that members share

Before the handshake nothing tells a member from a neighbour who floods, so each try is a draw. With 400 handshakes a second for all debtors, 3, 0 and 1 of 1,603 ballots were lost.

| option | |
|---|---|
| Know a replayed hello | It would beat our own floods, and no attacker who changes a byte. |
| Keep a debtor's review connection | The member must win a draw for that too. It adds two tries to a dozen, and gives a flood a free request with each handshake. |
| All of the intake threads' idle time | They run just below the board. On a busy host a flood would then slow every member. |
| **A line of their own** for debtors that have brought a ballot | It has two thirds of the debtors' turns. Not all, since an address must get its first ballot in from one of the other lines. |
| **A spare thread** at the lowest priority, beyond the budget | It takes only what nobody wants. |

The last two are built. We first meant the spare thread to have no bound. But a handshake sends 3 kB, and 5,000 a second would fill a link of 100 Mbit/s, which loopback would never have shown. So it may
send as much as `readers_mbit_s`: 1,333 handshakes a second. Pages also pause for less now, and so draw more often.

`bench/attacks.py mixed --window-s 45` then lost none of 1,603 in three runs, with a p99 of 0.9 to 1.2 s where it was 7 to 15 s. The lab's floods can now come from the members' addresses (`among_members`), and
[lost none](../docs/benchmarks.md#members-with-browsers). **It is still a draw.** By reckoning, a ballot begun 5 s before the cutoff has some forty connections, so losses begin when about one in five is served: at 8,000 hellos a second at each server with a core to spare, and 2,000 without.

## Readers who never read

Each download held one of 64 permits, which bounded the memory of pages of 4 MB. Nineteen addresses could hold them all.

Evicting the slowest reader was not built. A newcomer has read nothing yet, so either it is the slowest, or it has a grace period that a thousand addresses can keep filled. Instead there is nothing left to hold.
A download keeps its position and one piece of 32 or 64 KiB. Blocks are in a cache that all share, and their lengths are remembered, so a page is laid out without being read. A reader so slow that its block has dropped
out waits for the disk in a separate line. Only the readers' table bounds the downloads, and it evicts the one that has stood still longest.

Removing the permits uncovered a second cost: each request for a blob hashed the whole of it first. That is now done once a minute, or when the file has changed.

`bench/attacks.py downloads --window-s 45`, now from 1,000 addresses at every node: all 72 newcomers of two runs were served, where none of 281 had been. The auditor verified 5.4 and 5.8 s after the cutoff, on six busy cores, and not only when the attack stopped.

## A false alarm

A node cannot know whose connection it dropped. It said "ballots turned away" for any, and one was cause for an extension.

We considered waiting for proof, such as a ballot that comes later from an address that was dropped. But under the largest floods no ballot comes, and then the extension is needed most. So the node goes by
how hard the drop was to bring about. An address has only three handshakes before it is in debt, so a thousand can keep a core busy for about a second. Cause now takes five seconds in ten in which the node dropped
addresses with no debt, or three in four of those that several members share, or could not empty the kernel's backlog. Five is the margin of promise 9. Anything less is reported as what it is: dropped connections.

`cold` and `backlog` no longer give cause at any server. `mixed` does, when the CPU is full: it then drops most of the shared addresses' connections.

## A crowd during the mix

The pages' rate serves about 25 new visitors a second during the mix, but the door let in 300, and the rest cost a handshake each to be told "busy". `7a0378f` let in 75. With 500 visitors a second the result then took 14.8 and 16.2 s,
against 6.1 s with none, where [the earlier code](a-million-readers.md#measured) took 8.7 s. The host was crowded and the runs were not in turn, but nothing showed a gain, so it came out again. Without it, one run each took 11.0 s before these changes and 9.0 s after. **The crowd still slows the mix.**
Moving the crowd to the spare thread would gain nothing, since the lowest priority still gets an eighth of a core beside the mix's.
