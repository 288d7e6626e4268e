# The embargo

2027-01-05. In force.

**The problem.** Votes often close days before the meeting that hears the result. The servers decrypted as soon as the mix was complete, and asking
operators not to look is no secrecy.

**It is one more deadline.** The board already had three, and all that they need: a leader makes a block when one is due, a voter waits for its own clock, and a board
at rest wakes for the next. So `reveal_ms` joined that list, and the only new rule is that no group of tracks *waits* until it has passed (`state/mix/confirming.rs`). Only a
waiting group is released, and only a released one gives out an `AcceptedMix`. So no share or output is due or valid, and there is nothing to endorse. Nothing in `core` changed.

| option | why not |
|---|---|
| Each server holds back its share by its own clock | The scheduler would call the task and demote whoever waited. Three liars could offer a guessed output, and one honest endorsement of it leaks a sum of the plaintexts. No verifier could see the embargo. |
| Hold back the coin, and so the whole mix | The result would come a whole mix after the time that was announced, and faults in the mix would show only at the meeting. |
| A length of time from the seal | The meeting has a date, and an extension of the cutoff does not move it. If the cutoff overtakes the embargo, the seal ends both. |
| Confirm the mix during the embargo, under `strict_secrecy` | It saves one block, and needs a second condition in the rule. The price of the simpler rule: seven servers must be up when the embargo ends. |

**Aborts still end with the mix.** Nobody knows the result under embargo, so an abort then would not be biased. But it would give a majority weeks in which to void a vote for which nothing is left to go wrong.

**A stage of its own.** Showing it as "decrypting" would have been untrue, and three things took every stage after the seal to be brief: the throttle on public
downloads, the metric `parmix_mixing`, and the alert that fires 15 minutes after the cutoff.

**Retiring.** A server destroyed its secret a week after the latest cutoff if the round had ended. After a longer embargo that is three seconds after the result, which leaves no
time for a remix. The week now runs from the later of that cutoff and the last publication. The first idea was to take the time of the record's last block. That is
one leader's word: a liar could date it 1970 to have the secrets destroyed at once, or 2100 to have them kept. Each node notes its own clock in `ended.json`. An embargo is
limited to 90 days, since the key shares live that long.

**What was checked.** In the simulation, with nine servers and an embargo of 120 s, the board makes no block for over 100 s. The same servers decrypt as without an embargo, and nobody is
blamed. It holds against three liars and both witnesses whose clocks are ahead, a restart of every node, an extension and a remix. Real nodes hold one of 20 days, with their clocks set forward.

**A wrong guess.** We expected the scheduler's timeouts to need a pause. They start when a task becomes due, so they never saw the wait.

**What it does not do.** Any four servers can decrypt in private. A record cannot prove the time of a block.
