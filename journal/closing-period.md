# A closing period in place of the drain

2027-01-08. In force, but for the ladder: see [waiting-for-members](waiting-for-members.md). It replaces [the-drain](the-drain.md), [an-outage-at-the-cutoff](an-outage-at-the-cutoff.md) and [a-drain-that-filled-its-links](a-drain-that-filled-its-links.md).

**The problem.** Two promises stood a second apart: a ballot begun 250 ms before the cutoff counts, and none sent 1 s after it does. Lists, echoes, pulses, reports, a grace, a saved pool and seven kinds of cause tried to keep both.
Each fix bred the next bug (see [bug 27](bugs/bug-27-overload-at-the-cutoff.md)), because a member had no time to try again, and so the nodes had to notice every hiccup. In a live vote of 15,000 with a failed server,
5 to 12 ballots of the last 175 ms were still lost, in each of four runs.

**The options.**

| option | why not |
|---|---|
| go on mending the drain | A cut of 200 ms looks like one lost packet. The rule for cuts of 250 ms already extended 3 of 6 calm votes, with three servers stopped and 1% loss |
| a closing period and a plain seal, with no extension | An outage in the period loses ballots, and `auto_extend` is a promise of 0.3.0 |
| a closing period, in which servers that had trouble consent and hold back, as before | It asks the absent to speak. Three liars, both witnesses and the first three servers back are a quorum, and seal once the hold ends |
| **a closing period, in which the seal needs T + 1 servers' word that they were well** | chosen. Silence now keeps the board open, and it takes one honest signature to close it |

[The rules](../docs/spec-closing.md) were [modelled](modelling-the-closing-period.md) beside the code. A ballot that is cast by the close has a whole period, so trouble of under a second no longer matters, and nothing tries to see it.

**What it gained.** `core/drain` and `core/ledger` had 3,883 lines, and `core/closing` and `core/ledger` have about 2,410. Of their 37 constants in milliseconds 16 are left, in one file. Three kinds of message went, and one came.
A node no longer writes its pool to disk. In the simulator, with 11 nodes and a period of 5 s:

| | the drain | now |
|---|---|---|
| the margin before the time that members are told | 250 ms | none |
| from the cutoff to the seal, with three nodes faulty | at least the tolerance of 1 s if a server is silent; the test allowed 15 s | 0.17 s at the median and 1.95 s at most, in 128 runs |
| a ballot of the last 65 ms beside three liars ([bug 173](bugs/bug-173-ballots-of-the-last-instant.md)) | up to 2.7 s | 0.71 s before the close, and 1.4 s before the cutoff |
| the first extension | 1 or 2 minutes | two periods |

3,000 further random seeds, each with its faults at the close and at the cutoff, lost no timely ballot and let no late one in. In 899 of those 6,000 runs ballots were owed across an extension.

**What it costs.** Every result comes a closing period later. With `auto_extend` off, a power cut of all nodes at the close now loses the ballots that were waiting, which the saved pool used to keep.
And if too few servers come back to give words or to extend, the seal waits until the allowance ends.

**Decisions inside the node.**

- **A ballot holds up a word from when a member gave it,** and not from when it was pooled. The old pool kept only the earliest arrival by any path. A liar could then relay a different ballot to each honest server in the first half, to no leader,
  and have its members send them a millisecond before the cutoff. No server would be well (`a_liars_relay_does_not_make_a_ballot_timely`).
- **The board rests while the seal waits.** The drain counted its grace in blocks, so it made empty ones at full speed. Now the wait can be half an hour. A node has work only if it would propose the seal, or has a statement.
  Late ballots are no work, or voters would time out honest leaders who rightly leave them out.
- **A late ballot is pooled, and its request waits.** That mends [bug 191](bugs/bug-191-receipts-across-an-extension.md), and takes the cutoff out of admission altogether. Changes go the same way.
- **Words are passed on,** T + 1 at most. Liars can give theirs to the leader alone, and its seal must still find a quorum. A voter waits 250 ms for them. It also lets nodes that restart after the cutoff seal on the words of servers that have since died.
- **Repeats no longer stop for a backlog.** Liars could cause one at a single server, by filling their own queues there, and so stop its repeats. Repeats have a ration anyway: 3.3 Mbit/s in the period.
- **A relay that is ahead of its change is dropped.** It used to be kept, with a quota and a lifetime. Its server now repeats it within 400 ms in the period, and its client asks every server.
- **Heartbeats say who holds back.** The reports used to. Without that, leaders propose seals that must fail, and each one marks its voters as `held-after-seal-vote`, which makes the operators' extension less certain.

**Wrong guesses.**

- That the closing period would end [bug 155](bugs/bug-155-a-mended-clock-leaves-cause.md) by itself. A clock that is fast for 2 s lacks words, and consents. The wait now counts by most nodes' clocks.
- That `parmix extend` needed no change. It tells an operator whose time was overtaken to run it again with the later one, and printed that in whole seconds. A rung ends in an odd millisecond, so the advice would never have worked.

**What is left.**

- A server cannot tell that members fail to reach it while its peers succeed. If that lasts for most of a period at all honest servers, they give their words, and ballots are lost. The promise excludes it.
- A ballot under a credential that a server's board does not have yet is told to try again, and holds up no word, since anybody can send such bytes. It matters only if every honest server that could take it is not well, while one that lags is.
- A flood that keeps most ports busy for a moment in the first half extends the vote. No ballot is lost.

[tests-of-the-closing-period](tests-of-the-closing-period.md) has the tests.
