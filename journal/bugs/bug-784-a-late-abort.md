# Bug 784: a late `abort` signed for the next vote

2027-01-09. In force.

**How it showed.** A tester of the operator's tools ran `abort` without `--round` just after the majority had aborted the open vote. It asked, for good, to abort the later one.

**Cause.** The only round under way was assumed, and that changes as rounds end.

**Fix.** That of [bug 763](bug-763-a-statement-about-another-vote.md): a round that has just ended could still be meant, so the command asks. One that the organiser has proposed again does not count.

**Test.** `tests/cases/operators/bug_784_*`.

**Cost.** As there.
