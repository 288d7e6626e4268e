# Bug 192: an extension by hand silently ended `auto_extend`

2027-01-08. In force. Fixed.

**How it showed.** Operators extended a vote by more than `auto_extend`. Every node then stood still for 7 s at the new cutoff, and 95 timely ballots were lost. Nothing had said that the protection was gone.

**The cause.** The ladder and its top were counted from the manifest's cutoff. Once the cutoff was past that top, no rung was left.

**The fix.** The ladder has a *base*, which is the latest cutoff that people set ([the allowance](../../docs/spec-closing.md#waiting)). `Extend` does not say who made it, and the verifier was not to change.
So an extension counts as by hand if its cutoff is no rung of the ladder before it, and rungs end in an odd millisecond, which people do not choose. Every node computes the same base from the board, and nothing new is stored.

**Tests.** `an_outage_after_an_extension_by_hand_still_extends_the_cutoff`, and in the simulator `the_allowance_starts_afresh_after_an_extension_by_hand`, with a kill, a pause, a cut and a flood.
`allowance-not-afresh.patch` puts the bug back. On eleven real nodes, with an allowance of 60 s, an extension by hand of 70 s and the same pause, the cutoff moved by two more periods and no timely ballot was refused.

**What it costs.** If honest servers signed a rung that never got its majority, and operators then move the base, liars can complete that old rung later. It then looks like an extension by hand, and renews the allowance once more,
within `latest_cutoff`. No ballot is lost by that.
