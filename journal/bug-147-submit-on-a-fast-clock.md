# Bug 147: `parmix submit` signed before the opening on a fast clock

2027-01-06. In force. Fixed in part.

**How it showed.** A tester of the clients suspected it, and a test confirmed it. A liar could keep such a ballot, and cast it at the opening in place of the member's later answers.

**The cause.** The command asked the servers for the time only if its own clock said that it was early.

**The fix.** It asks them first, and goes on as soon as T + 1 say that the round is open. If as many say that it is not, it waits or signs nothing.

**The test.** `a_member_whose_clock_is_fast_signs_nothing_before_the_opening` fails without the fix.

**The cost.** One more round trip, with a request to every server, and up to 2 s in an outage. Like the page ([bug 124](bug-124-a-liar-and-a-fast-device.md)), it goes by its own clock if too few servers answer,
or if that shows the last minute before the cutoff, when a wait could cost the ballot.

**A slow link.** A tester showed that 2.3 s of delay was enough, though every server was well. Now, until T + 1 servers agree, the command waits for them as long as it would for the key: 15 s, but never into
the last minute by its own clock. A link that is slower still brings no key either. `mended/bug_147_nothing_is_signed_early_on_a_slow_link.py` fails without that. It holds a ballot up for 15 s in place of 2
if all but T servers are silent, when there could be no receipt anyway.

**What stays open.** The command still goes by its own clock if that shows the last minute, or if too few servers tell the time while some node gives the key. Once its clock is past the manifest's cutoff, they have only 2 s,
since an extension may be about to end. To sign nothing in those cases would lose the ballot of a member whose clock is right, and who reaches only a few servers.
`tests/known-issues/bug_147_nothing_is_signed_early_while_no_server_tells_the_time.py` is expected to fail.
