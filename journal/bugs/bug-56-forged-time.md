# Bug 56: forged time seals the board early, and no node warns

2027-01-06. Replaced by [authenticated time](../authenticated-time.md).

**How it showed.** A tester of the port stepped every clock 30 s ahead, as whoever holds the network can with plain NTP. The board sealed 30 s early, and 497 timely ballots were lost. The same could end an embargo.

**The cause.** No node compared its time of day with anything but other times of day.

**The fix.** A node watches its time of day against the raw monotonic clock, which NTP can neither step nor slew, and keeps what it has seen across restarts. Small steps add up.
[Section 3.13](../../docs/spec.md#313-the-close-and-the-cutoff) has the rules.

- It logs a jump either way. Status shows one ahead, and it and `preflight` warn if the time is not authenticated.
- A jump ahead is cause for an extension once the clock is in the last minute, until the members have their time back.
- The seal and the end of an embargo wait for the older clock: for the jump, at most. No ballot is accepted by that clock. But none is refused either, so voting goes on if operators put the clocks back.
- A true correction looks the same. A node accepts it if the older clocks of [the rest of a quorum](bug-145-vouching-for-forged-time.md) agree, or if its operator deletes `clock-anchor.json`.

Tests set `--clock-offset-file` to let time pass. So that offset counts as a jump only while the round can still extend itself. A step of the machine's own clock always counts.

**Tests.** `mended/bug_56_forged_time_does_not_close_a_round.py` failed before. `forged_time_ends_no_embargo_even_after_a_restart_until_the_operators_accept_it` and
`a_node_that_sees_its_slow_clock_mended_takes_the_others_word_for_it` step the time of real processes. The rules are in `core/tests/drain/clocks.rs`, and in `a_jump_of_the_clocks_is_cause_until_the_members_have_their_time_back`.

In a rerun of the tester's case with `auto_extend`, the cutoff moved by a minute and no ballot was lost.

A tester found two faults in the first form. One anchor served all rounds, so honest corrections before a round existed extended it: each round now has its own
(`a_new_round_inherits_no_jump_and_hides_none_from_an_older_one`). And an earlier extension passed for time given back (`an_earlier_extension_does_not_make_up_for_a_jump`).

Another tester found a third. A step made while the node was down counted too. With all nodes stopped and their clocks put three weeks ahead, an embargo did not end without the operators, which broke P44.
Now a restart keeps only the jump that a process saw (`an_embargo_ends_by_itself_after_the_clocks_are_put_forward_while_the_nodes_are_down`, which failed before, and `a_restart_keeps_the_jump_that_was_seen_and_adds_none`).
Such a step still ends the steady time that [bug 102](bug-102-a-slow-clock-and-liars.md) goes by.

That left the seal open to time that is forged while the nodes are down, though the monotonic clock shows it. So each anchor has a second reading, which a restart leaves alone. A node goes by that one until the seal, if the round
has `auto_extend`: a wrong guess then costs a wait, and the other wrong guess costs ballots. `mended/bug_56_time_forged_while_the_nodes_are_down_closes_no_round.py` was the expected failure, and passes.

**The cost.** If most clocks are rightly put forward under running nodes, or under stopped ones before the seal, the round's cutoff is extended, and the seal and the result are late by as much, unless operators act. Heartbeats and status have new fields, and the folder a new file.
After the seal, or with `auto_extend` off, time that is forged while a node is down goes unseen: it looks just like a correction, and an embargo must end with no person involved. So does a jump if the process dies before it is saved, which takes about half a second, and room on the disk.

**What is open.** A machine that has a forged time from its start, or from before the round, takes it to be right: `bug_56_time_forged_from_the_start_closes_no_round.py`. No fix is possible in a node.
Machines that reboot and are told that two hours have passed hold the same disks, and get the same messages, as machines that were off for two hours, and those must seal. The hardware clock is no witness, since the kernel copies the forged time to it.
It takes seven such nodes, liars included. Nor can a node tell 200 ppm, which is 17 s a day, from drift.
A jump beyond the whole of `auto_extend` keeps members out until the clocks are put back, since accepting by the older clock would count late ballots after a true correction. Only NTS cures these.
The warning goes by the daemons' files, and does not show that one is running.
