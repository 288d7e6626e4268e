# Bug 1544: `parmix result` awaits paper from outside the electorate

2027-01-10. In force. Open.

**Found** by a tester of the fix of [bug 1342](bug-1342-paper-from-outside-the-electorate.md), whose cost it is. All four electors had voted online. `finish` said "Lost", and `parmix result`, without a record, "Lost, without the paper ballots". The pages warn of paper too.

**Cause.** `result.json` counts every mark, also that of a member whom a correction left out. Without the record, nothing tells them apart.

**No fix was tried.** The right one counts only electors' marks in the result, which changes the record's format. A full turnout could rule paper out, but would mend only that one case.

**Test.** `bug_1544_result_asks_for_no_paper_from_outside_the_electorate` is expected to fail.
