# Bug 147: `parmix submit` signed before the opening on a fast clock

2027-01-06. Replaced by [one-client-policy](../one-client-policy.md). Fixed: the command asks no clock, and signs only with the proof of the opening. Its last case is in `tests/cases`. What is called open below was so then.

**How it showed.** A tester of the clients suspected it, and a test confirmed it. A liar could keep such a ballot, and cast it at the opening in place of the member's later answers.

**The cause.** The command asked the servers for the time only if its own clock said that it was early.

**The fix.** It asks them first, and goes on as soon as T + 1 say that the round is open. If as many say that it is not, it waits or signs nothing.

**The test.** `a_member_whose_clock_is_fast_signs_nothing_before_the_opening` fails without the fix.

**The cost.** One more round trip, with a request to every server, and up to 2 s in an outage. Like the page ([bug 124](bug-124-a-liar-and-a-fast-device.md)), it goes by its own clock if too few servers answer,
or if that shows the last minute before the cutoff, when a wait could cost the ballot.

**A slow link.** A tester showed that 2.3 s of delay was enough, though every server was well. Now, until T + 1 servers agree, the command waits for them as long as it would for the key: 15 s, but never into
the last minute by its own clock. A link that is slower still brings no key either. `tests/cases/pages/bug_147_nothing_is_signed_early_on_a_slow_link.py` fails without that. It holds a ballot up for 15 s in place of 2
for a member who reaches only T servers or fewer. Such a member can still get a receipt.

**That wait cost ballots.** A tester's members had a slow clock, reached three servers of nine, and began 10 s before the real cutoff. All six were late, where all six had had a receipt.
Now the wait goes back to 2 s as soon as any one server says that the last minute has come. A liar can say so, and gains what it had before the longer wait, but a lost ballot is worse.
`tests/cases/timed/bug_147_a_slow_clock_and_few_servers_cost_no_ballot.py` fails without that.

**A short outage.** Each server was asked for the time once, but for the key again and again. So a second of refused connections had the ballot signed early, three times of three.
Now, if its own clock decided and the key needed another try, the command asks for the time again. Near the cutoff, by any of those clocks, it does not wait for the answers. Otherwise it may wait another 15 s.
`tests/cases/pages/bug_147_nothing_is_signed_early_after_a_short_outage.py` fails without that.

**What stays open.** The command still goes by its own clock if that shows the last minute, or if too few servers tell the time while some node gives the key. Once its clock is past the manifest's cutoff, they have only 2 s,
since an extension may be about to end. The same holds if one server claims the last minute. An outage that ends between the request for the time and the first for the key goes unnoticed.
To sign nothing in those cases would lose the ballot of a member whose clock is right, and who reaches only a few servers.
`tests/known-issues/bug_147_nothing_is_signed_early_while_no_server_tells_the_time.py` is expected to fail.
