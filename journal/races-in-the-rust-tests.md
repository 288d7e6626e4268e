# Races in the Rust tests

2027-01-10. In force. It follows [tests-that-failed-by-chance](tests-that-failed-by-chance.md) and [ci-on-a-noisy-host](ci-on-a-noisy-host.md).

**The problem.** CI failed on one test of 341: in `two_bodies_are_replaced_and_every_code_and_change_stays_in_force`, `parmix submit` with a link alone did not exit with 1 and list both rounds. The log's end did not have the exit code.

## That failure

Five runs with paused nodes all passed. Reading found the cause. `submit` believes any T + 1 servers of the old register, and the test has two that leave.
The leaver who signs usually holds every other signature, and so knows of the successor at once. If a server that stays signs after it, the leaver hears only when it next asks, within 10 s. The other leaver may never hear.
The two then agree that there is one round and no successor, and may answer first. `submit` says that this round was called off, and exits with 5.

With one staying node down until the leaver had signed, and up to seven submissions, 4 runs of 8 failed so. In three of them we read the statuses, and both leavers showed no successor. We cannot prove that CI's exit code was 5.

**The product is as specified, and we left it.** The successor needs a quorum of the old nodes to have stopped, so the old board takes no ballot. What `submit` says of the old round is true, and it says what to do.
Asking M − T servers, as a desk does, would not close the gap: a node that has signed also shows no successor until it has the whole proof. The test now waits for the three servers that must hear.

## The hunt

Each test ran in a network of its own, on a host with a load of 300 to 700. *Pauses* stop one to three of its nodes at random, for about two fifths of the time. *Slow syncs* delay every second `fsync` of half the processes, and every tenth of the others.

| tests | pauses up to | syncs up to | runs | failed by a race |
|---|---|---|---|---|
| guides | 0.4 to 0.5 s | 100 to 150 ms | 338 | 2, of one cause, and 1 unexplained |
| guides | none | 500 ms | 160 | 1 |
| guides | 1.5 s | 300 ms | 99 | 1 |
| attacks, ACME and sockets | 0.3 to 0.4 s | 60 to 100 ms | 219 | 0 |
| attacks | none | 400 ms | 37 | 0 |
| rehearsals with a workload | none | 20 ms at most | 89 | 0 |
| the logic profile's tests of files, sockets and clocks | the test itself, 1.5 s | 50 ms | 707 | 0 |

So most tests ran only one to five times. **That finds races which a slow node brings about, and says little of one that strikes once in a thousand runs.**
The table leaves out 22 runs that the hunt itself spoilt: it deleted their folders, rebuilt their programs, or ran the host out of process ids. It also leaves out three that its slow syncs took past its own limit of 300 s.

| test | cause | it now waits until |
|---|---|---|
| `a_chair_holds_two_votes…` | The board takes a call once three servers have prekeys. The fourth then has no secret for that vote | all four are on the board |
| `a_body_that_declined_a_series…` | `end-series` came before the board had begun, and rightly exited with 4 | the series is approved |
| `the_same_desk_and_stub…` | The clocks skip the opening. Such a round is sealed for a moment before it aborts, and a desk then finds no vote | it has aborted |

## Found by reading, and never seen to fail

- `Nodes::open` waited for the last node, and most attacks then ask node 0 or kill the witness. It now waits for each.
- The guides' `abort`, and a chair's call, returned once two servers knew. They now wait for every node that is up.
- Two rehearsals chose free ports from 2000 to 4000, and bound them later. The client's scripted liars take the lowest free ports from 2048, and CI runs both at once in one network. A test of the board could take a port that a rehearsal had reserved. All three now reserve theirs.
- The general meeting's chair closed a vote that can be closed 3 s after its proposal, which only a slow host made sure of.

## Wrong guesses

- That the guides would often fail where a look-up follows a change, and would need a barrier after every command. None did, so there is none. It would also have hidden a desk that does not see its own change.
- That the server without a secret was only late in beginning the round. Waiting for that would have hung. Its log said that it had none, and never would.
- That a command which died of a signal, with no output, had crashed. The kernel logged no fault. Process ids were being used again within 2 s, and our script killed by ids that it had listed a moment before, so we think that it did this. It did not come back once the script used pidfds. The rig now prints the signal.

## What is left

The rehearsals that play a close in real time, and the attacks that assert that a cutoff did not move, fail if the whole host stands still for seconds at the wrong moment. That is their assertion, so we did not pause their workloads and changed nothing.
