# Bug 633: `chair result` gave the previous vote, and failed in a second series

2027-01-09. In force.

A tester of a round's life found both, and they have two causes.

**A withdrawn vote.** The bodies ended a series while vote 2 was announced, and `chair result` printed vote 1. The chair used a list of rounds that leaves out withdrawn ones.
It now reads each round's standing from the board. The commands and the projector say that the vote was withdrawn.
A tester of that fix had the bodies decline and correct a later vote. No node kept its manifest, and every command of the chair's failed on it. Withdrawn rounds are now read only once the series has ended, and one with no manifest is passed over.

**An old list.** Reading that fix showed a third way to the vote before. The first T + 1 answers could be those of T liars and one server that is behind.
`close` and `result` now ask on until M − T lists have one length, or all have answered, and take the longest that T + 1 share. Requiring M − T would have hidden results during an outage.

**A second series.** Each series counts from 1, and `votes/1` was named by the number alone. Now the first result of a series moves every other series' folders to `votes-ID`.
We kept `votes/N` for the present series, since the guide promises that path. Release 0.4.0 left the new manifest beside the old record, so a folder's owner is read from its record first, and the move mends the manifest.

**The tests.** `tests/cases/meetings/bug_633_*`, and `a_second_series_moves_the_first_ones_votes_aside_whole`.

**The cost.** If over T servers are silent, lying or behind, finding a vote can take 5 s.
