# Bug 840: a first vote that was held again with other bodies lost its marks

2027-01-09. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md).

**How it showed.** A tester of the repairs aborted a register's first vote, and held it again from a folder of `new --after`. A member with a paper ballot voted online too.

**Cause.** A first vote's folder cannot change its federation, and `--replaces` knew only the new federation's notes. So the rerun could only be a new vote.

**Fix.** `--replaces` takes a round of an earlier register of the line, unless its vote may have a result. A new vote with the title of an aborted one that may have marks or withdrawals is refused, with that option named. Under another title it gets a warning.

**Test.** `tests/cases/help-desk/bug_840_*`.

**Not built.** `propose` could follow the aborted round by itself when the titles agree. But a wrong guess takes the online vote from members who have no paper for this one.

**Two holes,** from a tester of the fix. A rerun that was only proposed hid the aborted round, and no longer does. And an earlier board that did not answer counted as having no such round: `--replaces` is now taken then, and a new vote gets a warning.

**A needless refusal.** A round's status counts marks together with additions and revocations, so one revocation made a vote look marked. For an aborted round, `propose` now fetches the signed turnout, and believes that it has no mark only if every stretch is closed and has none.
That takes seconds for millions, and no new format. The test is `tests/cases/help-desk/bug_840_a_revocation_…`, whose control has a mark. The guide's test of successors had pinned the refusal, and now keeps the title again.
