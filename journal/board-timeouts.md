# Timeouts that skip a dead leader quickly and a slow one never

2027-01-04. In force for the clock that slows down. [a-quiet-board](a-quiet-board.md) replaces the idle blocks and the engine's own timeouts.

**The problem.** Between cutoff and result some 25 entries follow one another, so every dead leader's turn delays the
result. The engine skips an inactive leader at once, but insists that inactivity last longer than its certification
timeout. Its timeouts are also fixed, and a full block to ten peers takes 0.84 s at 100 Mbit/s before anyone has checked it.

**Options**, in the simulation. The first column is 25 entries in sequence just after three of 11 nodes die. The second is
20,000 entries on four nodes whose links carry 250 kB/s, which cannot take less than 27 s.

| timeouts: leader, certification, inactivity | three dead | thin links |
|---|---|---|
| 1, 5 and 6 s | 10.1 s | 27 s |
| all 1 s | 1.6 s | never |
| all 1 s, on a clock that slows down (chosen) | 1.6 s | 37 s |

The engine is given a clock of its own. Each view that runs out of time slows it by half as much again, and quick blocks bring it back.
With the three timeouts equal, the one second spent on the first dead leader is enough to show all the dead as inactive. The
same clock never goes back, so setting the system's clock back does not stall a view. Both columns are tests now.

**The leader's vote leaves before its block.** The engine's own order is the reverse, which on a thin link puts the sign of
life behind a megabyte.

**The heartbeat is 0.7 s**, because it has to fit inside the timeout. Blocks are at least 20 ms apart; beyond 11 nodes that
gap grows with their number, and beyond 25 so does the timeout.

**Left as it was, and [mended later](slowest-receipts.md).** A dishonest leader that keeps voting but wastes its own turn is never inactive. It costs a timeout in every
rotation, and by the rule above three in a row cost 1 + 1.5 + 2.25 s. The board goes on, at no fewer than eight blocks in that time.
