# Bug 677: nodes that stayed through a change of bodies were never ready again

2027-01-09. In force.

**How it showed.** A tester of the operator's tools stopped the two leavers of five. The others said for good that the old board waited for them.

**Cause.** Every register that runs was asked for a quorum. The copying of finished records waited for one too.

**Fix.** A register needs none once it has handed its roll over. Nor does one of an earlier federation, unless it has a successor that is approved here: the handover is then still to be made, or to be fetched. Its own status still says that it has no quorum.

**Test.** `tests/cases/change-of-bodies/bug_677_…`.

**Cost.** Without a quorum a node cannot know that it has all of a board that ended with no handover. While it fetches that again, it may pass `/readyz` too soon.
