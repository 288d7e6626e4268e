# Bug 1582: `propose` may hold every node's list of changes at once

2027-01-10. In force. Open.

**How it showed.** A review of the design found it by reading. It was not played.

**Cause.** For a change of bodies, `fetch_knowledge` reads up to 272 MiB from each node at once, and decodes it unchecked. Eleven nodes could make that 3 GiB, and three liars 816 MiB.

**What would mend it.** Fetching fewer at once does not, since `Knowledge::gather` compares all the lists. The honest lists are nearly the same, so the mend is to keep their common part once, or to ask for a digest first. It was not tried.
