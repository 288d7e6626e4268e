# Bug 59: liars delay relays, or fill thin links in the drain

2027-01-06. Replaced by [closing-period](../closing-period.md). It was fixed in the drain, which is gone. [tests-of-the-closing-period](../tests-of-the-closing-period.md) names the tests that guard against it now.

**Consents.** A message of consents takes up to 81 checks of a signature, and was handled on the threads that relay ballots. A reviewer of the board had three liars stretch a victim's heartbeats from 250 to 740 ms.
Consents now go to the threads for slow work. Each peer's messages are still read in order, so its consents come before its report. `consents_are_checked_on_a_thread_for_slow_work` failed before. We did not rerun the reviewer's flood.

**Echoes.** A reviewer of what this journal admits pointed to it. In the drain a node sent all that it may propose to each peer that had not listed it, three times. If each of three liars gave it a block's worth of
ballots, it sent 770 Mbit/s for a second, and promise 7 needs its relays to arrive within δ.

Now each peer gets one full copy of what the server itself accepted. All else is limited to 64 KiB for each peer in each δ/2, which the queues share in rotation. A leader does not propose what it could not echo,
unless the lists attest it, so a hoard spoils no block. It still waits its grace for it, since it cannot tell a liar's queue from an honest one. Lists are repeated at 8,000 digests a second at most.

We did not let a digest stand for the bytes, which would have made echoes needless. A liar could then name a ballot in time, and send it later.

**Tests.** `the_drain_fits_a_link_of_100_mbit_s_whatever_liars_relay` failed before. Its sibling has the liars fill their queues. `hoards_that_are_not_echoed_keep_out_no_other_ballot_and_spoil_no_honest_leaders_block`
and `a_peer_that_missed_the_relays_gets_all_that_a_server_accepted_in_the_drain` pin the rest. They count bytes: nobody has played this on real links.

**The cost.** Liars who give one node more than it echoes make the seal wait for the grace, about 6 s. They could already do that by never reporting. What a liar relayed to few nodes may now be left out, and nothing promises otherwise.
Full queues still cost a node one list of 8 MB in all, at the cutoff.
