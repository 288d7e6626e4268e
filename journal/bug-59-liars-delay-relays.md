# Bug 59: liars delay relays, or fill thin links in the drain

2027-01-06. In force. Open, and fixed in part.

**Consents: fixed.** A message of consents takes up to 81 checks of a signature, and was handled on the threads that relay ballots. A reviewer of the board had three liars stretch a victim's heartbeats from 250 to 740 ms.
Consents now go to the threads for slow work. Each peer's messages are still read in order, so its consents come before its report. `consents_are_checked_on_a_thread_for_slow_work` failed before. We did not rerun the reviewer's flood.

**Echoes: open.** A reviewer of what this journal admits pointed to it. In the drain a node sends all that it may propose to each peer that has not listed it, three times. If each of three liars gives it a block's worth of
ballots, it sends 770 Mbit/s for a second, and promise 7 needs its relays to arrive within δ. `known_issue_59_the_drain_fits_a_link_of_100_mbit_s_whatever_liars_relay` counts those bytes. No fix has been tried.
