# Bug 147: `parmix submit` signed before the opening on a fast clock

2027-01-06. In force. Fixed in part.

**How it showed.** A tester of the clients suspected it, and a test confirmed it. A liar could keep such a ballot, and cast it at the opening in place of the member's later answers.

**The cause.** The command asked the servers for the time only if its own clock said that it was early.

**The fix.** It asks them first, and goes on as soon as T + 1 say that the round is open. If as many say that it is not, it waits or signs nothing.

**The test.** `a_member_whose_clock_is_fast_signs_nothing_before_the_opening` fails without the fix.

**The cost.** One more round trip, with a request to every server, and up to 2 s in an outage. Like the page ([bug 124](bug-124-a-liar-and-a-fast-device.md)), it goes by its own clock if too few servers answer,
or if that shows the last minute before the cutoff, when a wait could cost the ballot.

**What stays open.** A tester showed that a link with 2.3 s of delay is enough, though every server is well. A longer wait only moves that bound, and holds up a ballot in an outage.
`tests/known-issues/bug_147_nothing_is_signed_early_on_a_slow_link.py` is expected to fail.
