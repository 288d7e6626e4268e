# Checking the closing period from outside

2027-01-08. In force.

**The problem.** Version 4 changed the promises about the cutoff and about destroying secrets, and the tests of both came from their authors. So we brought an outside test written from the documents
up to version 4, before reading any of the new Rust. It runs nine servers and two witnesses as processes, and its members use a client made from [the client's policy](../docs/spec-clients.md). It harms the nodes, and holds
what everybody saw against the record. [Checking version 3](checking-version-3.md) has the earlier check.

**What its judge owes.**

| promise | how it is judged |
|---|---|
| A ballot that is cast by the close is counted | No margin. About ten ballots come in the last 100 ms before the close, and more before the close of each rung. They are owed with three faults, whenever the seal came with allowance left, and after any outage that ended two periods before the top |
| Nothing first sent after the cutoff and tolerance is counted | Some ballots are sent in the 200 ms after the tolerance |
| T faults neither move the cutoff nor hold up the seal | Every move must be a rung, or signed by hand. "A few seconds" is five, and one in a calm round |
| No secret goes before its key is retired | The servers' folders are read every 50 ms. When the first secret vanishes, six servers must have every blob of the record on disk |
| Each secret goes afterwards | Within 30 s, and its bytes must be nowhere in the node's folder |

Faults near the old cutoff are played at the close and at the cutoff. New scenarios have outages between any two moments at which a rule changes, three liars with the witnesses and the first three servers back,
pauses and cuts too short to notice, members or peers cut off alone, an outage after an extension by hand, outages up the ladder to its top, and restarts just after the word. The period is 4, 5 or 10 s.

**Does the test see anything?** It falsifies each good round without liars in about 50 ways, and must object to each. We also built nodes with three of `tests/mutations`.

| mutation | result |
|---|---|
| `seal-on-t-words` | caught in both rounds that played it, with 26 and 28 timely ballots lost |
| `retired-at-the-result` | caught in 9 of 11 rounds |
| `admits-late` | missed at first: a calm board is sealed at once, so a liar has no time. With four operators holding up the seal it was caught in one round of seven, probably the one in which a liar led |

**The result.** 195 rounds gave 63,325 receipts, on six commits from `dc7ca9ba` to `7a258e75`. 14 of them had 30 to 120 ms of delay each way, and seven had true power cuts. No ballot that was owed was lost, none came in late, and no secret
went early or stayed. More than 50 rounds extended themselves. The seal followed the cutoff by 0.2 s at the median, seen by asking twice a second. A backlog of 15,000 ballots at the close, which lost ballots in 0.3.0, extended the vote four times and lost none.

**What did not hold, or holds less than one might read.**

- **A quorum that members cannot reach loses their ballots.** Eight honest nodes kept each other, and lost the members and three liars from about 2 s before the close. They were well, gave their word, and sealed on time.
  30 timely ballots were lost in one such round, which then aborted for too few, and 70 in another. The promise excludes this, and no server can see it. We met it by accident, in a scenario that was meant to be an outage.
- **Faults in turn add up.** With never more than three at a time, six servers had a fault within one period of 10 s. Only three could give their word, and the cutoff moved by 20 s. Nothing was lost. The specification now says so,
  and the judge excuses a move only if fewer than four servers were spared.
- **Receipts within a second need a short network.** With three nodes paused and 30 to 120 ms each way, 99% took 1.44 s, against 1.34 s in 0.3.0. With three liars who lead slowly, the slowest took 2.2 s. That is over half of a period of 4 s, yet the seal waited and nothing was lost.
  Nodes that are so far apart should keep the default period.
- **Past capacity, an answer can take over a minute:** 100 s in that backlog, on four cores that the members shared.
- **Nobody outside can check that a key was retired.** `/v1/blocks` ends with the record, and the `Archived` statements follow it. Our first judge looked for them there, and called every secret destroyed too early. Only the status shows them.

**Crowded cores.** About 25 rounds missed a bound on time while other work filled their cores: slow receipts, a late key, winners not served in 5 s, and six rounds at once that extended themselves. None lost a ballot. We played 15 of those seeds again on free cores, and all kept their times, though one showed the faults in turn. The rest remain leads.

**Not checked.** Browsers, floods, TLS and proxies, the real ten minutes before a remix, and a source of authenticated time, for which the nodes' operators vouched. A second backlog, at the cutoff, starved the test's own members:
they opened connections and left them silent, and the nearly idle servers extended the vote for four minutes, until we stopped it. So clients that are that slow can keep a vote open for its whole allowance. One with 3,000 ballots passed.
