# Bug 706: two more untrue screens on the ballot page (of the kind of 642)

2027-01-09. Replaced by [its fix](bug-706-a-moved-member.md). This is the report from when the bug was open.

A tester of the clients found it in 0.4.0, and the line numbers are of that release.

- **(a) A mark for one vote.** In a meeting, mark a member for paper in motion one. Their page says "This code no longer works" and "You cannot be given a new code", and lacks "Keep this page open". The code does cast in motion two. A member who believes the page misses the rest of the meeting.
- Promise: P251, P101, P130, P72. Cause: web/src/ballot/changed.ts has no `nextVote`, and `paper.*` and `standing.void` name no vote.
- **(b) A move.** After `issuer move`, the old link says "Your code has been revoked ... taken off the list of members", which member.md explains as "You have been taken off the list of members". Nothing points to the new letter.
- Promise: P342, P72, P248. Cause: a look-up shows a move as a plain revocation (`changeTo`, web/src/protocol/credential.ts).
- **How bad.** Wrong words, with plain use. No count is wrong.
- **Runs.** Each script exited with 10 in 2 of 2 runs, and its control passed in 1 of 1.

(a) went with the fix of bug 627, and its case is in `mended/`. `tests/known-issues/bug_706_…` shows what is open, as an expected failure. No fix of that has been tried.
