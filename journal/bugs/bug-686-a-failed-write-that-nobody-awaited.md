# Bug 686: a failed write was forgotten, and `make test` failed now and then

2027-01-09. In force.

## How it showed

On a fresh clone of 0.4.0, a tester's only run of `make test` failed in `a_full_disk_under_a_mirror_or_under_parmix_fetch_is_named_as_such`.
The test makes one write of a restarted witness fail, and waits for the witness to stop. The write had failed, yet the witness verified its record, and no log said "disk".

## Wrong guesses

49 runs in a row passed. We suspected that a server had taken the fault, with a spare job that ended after the round. So we made the fault name its victim, and made the failing write slow.
With 400 ms, four runs of four failed, always on the witness. With 5 s, the witness had verified its record while that write was still under way. So two copies of the round were at work.

Repeating a rare race told us nothing. Widening it took a minute.

## The cause

The witness replays the round from its own disk, and begins to fetch the record. It then learns from its peers that the round has finished, a moment before it has caught up.
A node that is behind puts a finished round aside, and did so by dropping its tasks. A write under way went on, with nobody to hear its outcome. A moment later the round was loaded again, beside that write.

No blob was taken for stored that was not. But the error was lost, and the second start could delete the first one's unfinished file.

## The fix

`RunningRound::stop` waits for the writes under way, and returns the first error of any. Each failed write of a fetched blob is also logged, which one for a reader's request was not.

## The test

`a_write_that_fails_while_a_node_puts_a_round_aside_is_not_forgotten` has the slow write. The older test keeps its steps.

## The cost

A node that is catching up waits for at most 16 writes before it puts a round aside. Other rounds do not wait.
