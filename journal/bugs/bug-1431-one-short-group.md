# Bug 1431: one short group voids a weighted vote

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** One ballot in a tiny secret group of a weighted vote aborts everybody's vote.

Counting a lone weighted ballot would reveal it, and dropping it could change the outcome. A round also aborts if no pool is large enough. A chair is warned before such a close, but not of a group's first ballot during the notice, and a vote that runs out by itself asks nobody.

**Cause.** Secrecy and exactness conflict.

**Left to try.** Show the shortfall before the close.

**No test shows it.** None has been written yet.
