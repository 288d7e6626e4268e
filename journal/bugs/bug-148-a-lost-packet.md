# Bug 148: one lost packet on each of a few links extended a calm vote

2027-01-06. Replaced by [closing-period](../closing-period.md). It was fixed in the drain, which is gone. [tests-of-the-closing-period](../tests-of-the-closing-period.md) names the tests that guard against it now.

**How it showed.** With three servers dead, 40 to 120 ms of delay and 1% loss, a tester of the cutoff saw 2 of 9 calm votes extended, and later 1 of 3.

**The cause.** In the last second, 500 ms without a quorum are cause, and only heartbeats counted. They are 250 ms apart, so one that was 250 ms late made such a silence. With no node to spare one link is enough, and TCP takes about that long to send a packet again.

**The fix.** Pulses end such a silence too. They are 50 ms apart, so a link must now stand still for nearly all of the 500 ms.

**The test.** `in_the_last_second_a_link_must_stand_still_for_all_of_500_ms_to_be_cause` fails without the fix.

**The cost.** A cut of 250 to 450 ms that ends over 250 ms before the cutoff was cause if it happened to take a heartbeat, and now is not. A network that stops links for half a second still extends a vote, as it should.
