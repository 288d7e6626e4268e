# Bug 1500: a vote that follows another closely opens late

2027-01-10. In force. Open.

**Found** by a tester of [the longer closing period](../a-longer-closing-period.md), which caused it. A vote was due a minute after the close of an hour's vote on the same letters. It opened four minutes late, and its close moved as much.

**Cause.** One round of a register takes ballots at a time, and the first now does so for five minutes past its close. `propose` does not hold a vote's opening against an earlier vote's cutoff. A vote of over 37 minutes gets none of that time back (753).

**Not tried.** `propose` should refuse such an opening. We kept the longer period, since the old bug lost ballots. Meanwhile, let the next vote open after the cutoff, or set a shorter `closing_period` for the first.

**Test.** The expected failure of this number.
