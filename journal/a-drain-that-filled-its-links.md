# A drain that filled its own links

2027-01-05. Replaced by [closing-period](closing-period.md).

## The problem

While [measuring heuristics](taking-heuristics-out.md), 86 of 383 rounds never sealed, with no node at fault. Eleven nodes shared two cores, so a thousand or two ballots were still waiting
at the cutoff, when the links fell to 5 Mbit/s. Four minutes later every link was still full and the board made no block. Each board connection had 300 to 740 kB in the kernel's send queue.

In the drain a node repeats its list of waiting ballots each second, with the lists of servers that have fallen silent. The lists filled the links. Reports then came late, so more servers seemed silent,
and every node passed on their lists too: up to ten times as much. Votes waited behind all that, so no block was made, and no list ever got shorter.

5 Mbit/s is a twentieth of a small server's link. But the same sum fills 100 Mbit/s at about 4,000 waiting ballots once all seem silent, and liars with many members can fill the pools. We did not run that.

## What we changed

| change | why |
|---|---|
| While no block becomes final, each pause between repeats is as long as all before it, up to 4 ms for each digest. | A long list must not come faster than a stalled board can use it. Lists of under 250 digests keep their second. |
| A node passes on silent servers' lists only while it hears a quorum. | Without a quorum they are of no use, and the silence is probably the links'. |
| The kernel holds at most 32 kB unsent for a link (`TCP_NOTSENT_LOWAT`). | Votes overtake gossip in our own queue, but that was empty: all had already gone to the kernel. |
| A link is dropped after five seconds without a byte, where it had been five without a whole message. | A full link dropped each large message half way, and began it again. |

    bench/thin_links.py new+lean --mbit 5 --mtu 6000 --tcp bbr -n 20000 --rate 2700 --threads 1 --lead-s 18 --after-s 200

| on 2-core machines, one round each | no result after 160 s | slowest seal among the others |
|---|---|---|
| before | 11 of 25 | 17 s |
| all but the second change | 2 of 49; one had sealed after 124 s | 89 s |
| all four, at `a4361c9` | 1 of 30, which sealed after 150 s and published after 208 | 41 s |

Every round now ends, but a large backlog on so thin a link is still slow to drain. We suspect the echo at the cutoff, in which each node sends every peer what that peer has not yet listed. We did not measure it.
