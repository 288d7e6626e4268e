# Reviewing the closing period

2027-01-08. In force.

An independent reading of [the closing period](closing-period.md), its tests and its judges. With three liars the seal rests on one honest word, so we looked hardest for a word that is honest and untrue.

## What broke

| bug | what | how we know |
|---|---|---|
| [270](bugs/bug-270-a-port-that-stands-still.md) | Ports whose threads stood still were well. 50 timely ballots were lost, with no liar | real nodes |
| [271 to 273](bugs/bug-271-words-for-what-was-not-watched.md) | A word for a period that nobody watched, for a first half that a fast clock cut short, and from a server with an old roll | the core's tests |
| 274 | While four operators held the seal back, every node said that it was ready, and none said why it waited. The board rests then, so it was not stalled, and the status named only absent servers | the checker's `extended` |

For 274, a node is now not ready once the seal is 5 s overdue, and its status names the servers that could still join the signers. We left `stalled` alone, since clients count that towards giving a round up.

## What held on real nodes

Each round had eleven nodes on four crowded cores, a period of 4 s, and a ballot every 20 ms from 2 s before the close to 3 s after the cutoff. None lost a ballot that was cast by the close, or counted a late one.

| what we did | the cutoff | from it to the seal |
|---|---|---|
| three liars who waste their views, and withhold words or hoard ballots, and consent falsely; nodes 100, 200 (period 5 s) and 300 ms apart | stayed | 0.5 to 0.7 s |
| three who backdate, forge and give false words, or backdate beside four clocks that are 450 ms off | stayed | under 0.1 s |
| three who censor and give false words, and one server paused through the period | stayed | 0.2 s |
| three hoarders with false words, and two servers cut off one way | moved by 3 periods | |
| three false words, and all others paused for 880 ms in every 950 | stayed | 0.8 s |
| the same, but cut off for 900 ms in every 950 | moved by 3 periods | |
| every node killed 25 ms after the cutoff; three back with restored, empty and old disks | stayed | 2.0 and 0.3 s |
| three clocks stepped 3.5 s ahead; three nodes crawling or paused from the middle, 150 ms apart | stayed | up to 0.4 s |
| an outage that ends two periods before an allowance of 14 s; one under an allowance of 5 s | moved to the top | |
| a pause of all nodes, whose extension overtakes an embargo | moved by 3 periods | |
| a stall and a power cut of 1.5 s at the close, with no allowance | stayed | under 0.1 s |
| forgeries from three addresses, through the period | stayed | under 0.1 s |
| `parmix extend` with the board up, with it down and no allowance, and to a time less than a period ahead | moved as signed, and in the last case 3 periods further | |

The slowest receipt beside three liars took 1.6 s with nodes 100 ms apart, 2.0 s at 200 ms and 2.2 s at 300 ms. So half of the least period does not cover a receipt between continents, although the cutoff did not move.

Two wrong guesses: that a leader could make voters adopt a forged extension, which they follow before they authenticate the block (the state machine checks its signatures first), and that the door drops callers unreported when it has no room for them (only once no round is open).

## The tests

| change | verdict |
|---|---|
| The power cut needs an allowance | **Looser, and within the promise.** With `auto_extend` off, a stall and a power cut that take the whole period lose ballots which 0.3.0 had saved. None has a receipt, and the promise covers only outages that end two periods before the allowance. At the cutoff no allowance is needed, so we added those runs |
| The simulator excused a round with no allowance if the board stalled anywhere in the period | **Looser than it need be. Tightened:** only a stall that spans the middle excuses it |
| The early ballot's tests and two mutations went | **Looser.** They kept a node from calling itself drained while it could not check a ballot. Bug 273's test is the successor |
| `a_false_shuffle_that_is_beaten…` sweeps to 800 ms | As strict. No run went, and each assertion stands |
| Two short cuts no longer must extend | As strict where it matters: they must lose no ballot, which was not asked before |
| A change may get in for the whole tolerance | Looser by design, and now the same as for a ballot |
| The lab's judge and the checker | Stricter: no margin, and crowding excuses no loss. Overload excuses a moved cutoff on the nodes' own report, and never a loss. The lab alone would excuse an early seal in an outage that outlasts the allowance; the checker and the simulator do not |
| The other deleted mutations of the drain | Their subjects are gone |

We read the differences of the simulator's outages, the judges and the checker's rules. For the core's tests we read the table, `words` and the test network, and did not compare each old test line by line.

## Left open

- If honest servers signed a rung that never got its majority, and operators then move the base, that consent looks like one by hand. Those servers hold back the seal, until the rung or for a minute. We only read this. It is now [bug 580](bugs/bug-580-a-rung-of-an-earlier-ladder.md), with a test.
- `parmix extend` tells members to vote by a close that may have passed, if the new cutoff is less than a period ahead. Since fixed: it says that the close has passed.
- Not tried: floods of valid gossip from liars, a member who fills peers' queues with ballots that repeat each other's randomness, `latest_cutoff` as the top on real nodes, and a proxy in front.
