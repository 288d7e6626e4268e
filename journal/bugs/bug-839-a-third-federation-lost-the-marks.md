# Bug 839: a corrected rerun lost its marks when it went to a third federation

2027-01-09. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md).

**How it showed.** A tester of the repairs proposed a rerun to new bodies, corrected it, and then proposed it to others. A member with a paper ballot voted online too.

**Cause.** The round to follow was looked up in the present federation's notes. Without one, it was the round that the manifest follows, which after a correction no board has listed.

**Fix.** It is taken from the terms that the vote's own folder keeps. If those are gone too, `propose` asks for `--replaces`, and no longer guesses.

**Test.** `mended/bug_839_*`.
