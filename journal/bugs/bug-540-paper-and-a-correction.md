# Bug 540: after a correction, a member with a paper could vote online too

2027-01-08. In force.

**How it showed.** It stood in the known issues. A desk handed out a paper, the organiser mended a title, and that member's code worked again. If the counters took the old paper, the member had two votes.
`propose` warned of it, but not if the first paper was handed out while the correction waited.

**Cause.** A mark stood only in its round's chain, and the register knew nothing of it.

**Fix.** [A correction inherits its vote's marks](../what-a-correction-inherits.md) before it opens.

**Test.** `a_correction_keeps_the_letters_the_pages_and_every_change` hands a paper out from an old copy of the folder while the correction waits.
