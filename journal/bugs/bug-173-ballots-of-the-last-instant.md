# Bug 173: beside three liars, a ballot of the last instant waits over 2 s

2027-01-06. In force. Fixed by [the closing period](../closing-period.md). What is called open below was so then.

**The fix.** No ballot is proposed after the cutoff any more, so the two waits below are gone. `ballots_of_the_last_instant_have_their_outcome_within_two_seconds_beside_three_liars` has the same 24 seeds and liars, and times the client's outcome.
In the last 65 ms before the close the slowest took 0.71 s. In the last 65 ms before the cutoff, where the outcome may be `closed`, it took 1.4 s. The rest of this entry is about the drain.

**How it showed.** `bench/intake.py fault:last-moment`, with seed 121, gave a slowest receipt of 2.6 s, and 2.7 s when a developer played it again. P8 allows 2 s.
Five of 22,498 receipts took over 1.5 s. They came 1.4 and 2.6 s after the cutoff, and the two slowest ballots were cast in its last 65 ms. All five were counted.

**The cause,** as traced in the simulation. Such a ballot can reach a liar before the cutoff, and the honest servers only after it, so that none accepts it. Promise 7 does not cover it.
The liar hands it to one honest node just before C + δ. Echoes bring it to the others in time to vote for it, but too late to propose it. So it waits for that one node's turn to lead.
After C + δ a leader also proposes first, in a block of their own, the ballots that voters surely have ([the drain](../../docs/spec.md#313-the-close-and-the-cutoff)). The others wait for its next turn, a whole rotation later.
In the traced run, one node's two turns came 1.5 and 2.5 s after the cutoff, and each carried one ballot. That fits the real run, whose views were not recorded.

Two things add to it. Liars who tell half the nodes that they have drained make honest leaders propose the seal too early. In two real runs that were traced, that cost two views of 0.2 s each.
And a client that honest servers turned away hears of its receipt only when it asks one of them again.

**Why it is not fixed.** Both waits are rules that the cutoff's promises rest on. If nodes could propose what was echoed to them, they would have to echo it in turn, and the drain would have no last round.
If a leader mixed doubtful ballots with sure ones, liars could have every block refused, and timely ballots with it. No change was tried: it would risk a timely ballot to give an earlier receipt to one that is not owed a place.

**Test.** `known_issue_173_ballots_of_the_last_instant_are_final_within_two_seconds_beside_three_liars`, in the lab's simulation, with up to 40 ms between nodes. Nine of its 24 seeds take over 2 s, and up to 2.7 s. It times the final block, so no client's pause is in the figure.
