# Bug 83: after a hiccup, `auto_extend` misses an outage of 4 to 10 s

2027-01-06. Replaced by [closing-period](../closing-period.md). It was fixed in the drain, which is gone. [tests-of-the-closing-period](../tests-of-the-closing-period.md) names the tests that guard against it now.

**How it showed.** Packets between nodes were 0.9 s late for a moment. Later every node was cut off for the last 4.3 s. No server consented, and over 60 timely ballots were refused.
A tester of networks with delay found it.

**The cause.** Whether a server had a quorum rested on the mix's failure detector, which allows up to 12 s more after late heartbeats.

**The fix.** Cause has a fixed limit of its own: 1.25 s without hearing a quorum. The time for which a signer has held back still goes by the patient detector, so that slow links do not stretch the hold.

**Tests.** `an_outage_extends_the_cutoff_also_after_a_hiccup_and_a_hiccup_alone_does_not`, in the simulation. In a rerun of the first case all nine servers consented, the cutoff moved by 120 s, and no timely ballot was refused.

**The cost.** Links so full that they delay most heartbeats by a second now extend the cutoff.
