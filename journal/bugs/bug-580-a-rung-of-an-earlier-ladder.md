# Bug 580: a rung of an earlier ladder holds up the seal

2027-01-08. In force. Fixed on 2027-01-09.

**What happens.** A server holds back the seal while a consent of its operator's lacks a majority. It knows such a consent only by its time, which is not a rung. An extension
by hand begins a new ladder, so an automatic consent to a later rung of the old one then looks like the operator's. No ballot is lost.

**Evidence.** [A review](../reviewing-the-closing-period.md) had only read this in the code. In `known_issue_580`, two servers have signed a rung a minute after the cutoff, operators extend by 15 s, and three
servers are silent. The seal comes 45.1 s after the new cutoff, when that rung passes. The hold ends after a minute in any case.

**Why it stayed in 0.4.0.** Ignoring the rungs of every earlier ladder would pass the test. But an operator may sign such a time on purpose, and would then get no hold. The sound fix is to remember who asked for a consent,
which changes a rule of the seal. We did not do that on the day of a release, for a delay that takes an outage, an extension by hand to an earlier time, and enough faults to need those votes.

**The fix** does both. A rung of any ladder that the board has had counts as automatic, unless the consent came from the operator's own folder. The test above passes as `a_server_does_not_hold_back_for_a_rung_of_an_earlier_ladder`, and `a_server_holds_back_for_a_rung_that_its_operator_has_signed` shows the other half.
