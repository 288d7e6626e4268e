# Bug 25: three liars held up the mix for ever

2027-01-06. In force. Fixed.

**How it showed.** A reviewer of the mix found it in simulation: with three liars and one slow honest machine, 10 of 16 seeds never ended, and nobody was blamed.

**The cause.** The scheduler forgot a call once those before it in line were enough, and with it the time that the server had had. Two neighbours shuffled nothing.
A third liar came and went in its heartbeats, which changed how many servers may be demoted, and so which of the two was first. Each swap began a new timeout.

**The fix.** The call is kept. Its wait stands still while it is let go, and goes on when it is needed again. So while a duty is open, either somebody's
timeout is running out or everybody has been called, however the order changes. The pause must not count, or an honest stand-in would be late as soon as it was called again.

**Tests,** in `cases/playing_for_time.rs` of the simulation. `two_servers_cannot_hold_a_batch_for_ever_while_a_third_comes_and_goes` is the first case: without the fix its three seeds are stuck,
and with it each ends within 90 s. `the_mix_ends_under_random_faults_of_liars_who_play_for_time` draws the liars, what they hold back (shuffles, checks or decryption) and when.
Without the fix 3 of its 40 seeds are stuck. With it all end, in 43 to 90 s.

**The cost.** An honest stand-in that is called, let go and called again has less time than before. If it runs out, another server does the same work beside it.
