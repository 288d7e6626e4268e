# Bug 145: three liars and one rebooted server vouched for forged time

2027-01-06. Replaced by [authenticated time](../authenticated-time.md). The bug is fixed. What is called open below was so then.

**How it showed.** A reader of the fix of [bug 56](bug-56-forged-time.md) suspected it, and a test confirmed it. All clocks are forged, and one server reboots. With three liars it made every other node accept the jump, and so seal early.

**The cause.** A node took the word of T + 1 servers, since one of them is honest. But an honest server that has rebooted takes the forged time to be right.

**The fix.** It takes the word of the rest of a quorum, witnesses included: seven nodes on the default board. A quorum could seal without it.

**The test.** `a_jump_is_vouched_for_only_by_the_rest_of_a_quorum_and_as_far_as_their_older_clocks_have_come` fails without the fix. It replaces a test that asserted the bug, and keeps that one's other assertions.

**The cost.** A true correction is accepted by itself only while seven other nodes run with right clocks. So if five clocks are put forward at once, the seal waits for the jump, or for their operators. Before, that took six of the servers.

**What stays open.** Dead nodes vouch for nothing, so with three dead two mended clocks are enough. A tester saw that hold the seal of five nodes, with one dead, until the operators acted.
To ask for fewer would bring this bug back. `known_issue_145_a_true_correction_is_accepted_when_six_peers_vouch_for_it` is expected to fail.
