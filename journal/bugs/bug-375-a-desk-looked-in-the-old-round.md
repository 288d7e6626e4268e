# Bug 375: a desk said that a member who had voted had not

2027-01-08. In force. Fixed before any release.

**How it showed.** The guide gives each desk a copy of the folder, and calls that good for the whole term. After a correction, such a desk's `look-up` printed "has not voted" for a member with a receipt, and `paper` timed out.
During a later vote it printed "has voted" for one who had not. The guide uses that look-up to let people vote in the meeting, so the first gives a second vote.

**Cause.** The desk took its round from the folder's `manifest.json`, and its answer did not name it. Before registers, a folder with letters had only one round.

**Fix.** Without `--manifest`, a desk keeps to the folder's round while that is proposed or pending. After that it asks the register, takes the open round, or the latest that was held, or the approved one if its own was withdrawn or aborted, and names it.
A refusal would be simpler, but then every desk needs a new file for each of a meeting's votes. If too few servers answer, the desk uses the folder's round and says so.
