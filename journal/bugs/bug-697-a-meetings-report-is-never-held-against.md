# Bug 697: a meeting's report was never held against the help desk's log

2027-01-09. In force.

**Found** by a tester of the clients. The true desk reissued one code, and a stolen copy another. The report said that no log was given, though `acts.log` was in the meeting's folder. So the one check for a stolen key was off in every meeting.

**Cause.** The report looked for logs in the folder that it finished, which for a chair's vote is `chair/votes/N`.

**Fix.** It goes up to the meeting's folder, if that has the vote's register, and from there to the first vote's folder as for any later vote.

**Tests.** The tester's case, in `tests/cases`.

**Cost.** None. A chair's folder on another machine has no log, and its report still says so.
