# Bug 1342: paper from outside the electorate was counted

2027-01-10. In force. Fixed.

**Found** by a tester of the organiser's commands. A delegate was marked for paper, and a correction then took them out of the electorate. The desk still said to hand out the paper. `finish` demanded its total, and declared "Carried. 3 of 5" in an electorate of 4.

**Cause.** A correction inherits every mark of its vote. The limit on a common question's paper came from the count of all marks.

**Fix.** The limit is the marks within the question's electorate, as it was for local questions. The desk refuses a paper to a member who is left out, and a look-up says that they are. The review of a correction and the report both say that such a paper must not be counted.

**Options.** Not inheriting the mark is the cleaner rule. But what a round inherits is checked by every node against the register, so a board of 0.6.0 with such a mark would no longer replay. The mark is harmless once nothing counts it.

**Cost.** `result.json` still counts every mark. So the pages, and `parmix result` without a record, may say that paper is awaited when none is. That was [bug 1544](bug-1544-result-awaits-paper-that-cannot-come.md).

**Test.** `bug_1342_paper_totals_stay_within_the_electorate`.

**Left.** If an elector's paper does not come back, an outsider's fits within the limit. Only those who open the envelopes can see that.
