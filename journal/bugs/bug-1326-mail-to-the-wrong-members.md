# Bug 1326: mail invited those who could not vote, and missed others

2027-01-10. In force. Fixed.

**Found** by four testers. `parmix mail` invited paper voters, and members outside the electorate, to use a code that would be refused. `--rerun` passed over paper voters in silence. A list that was saved as a mailing began went unnoticed. The sample named another constituency.

**Cause.** Only reminders asked the board who was entitled. The list was watched only after it had been compared. The sample used slot 0.

**Fix.** A mailing asks the board whenever the vote has paper or an electorate. Paper voters are listed in `not-mailed.csv` or `not-told.csv`. A code that is sent again after its vote, or to someone outside it, has other words, by the template's `later`. The list is watched from before the comparison.

**Cost.** Such a mailing fetches the turnout, as a reminder does. A template of the user's own keeps its words until it uses `later`.

**Tests.** Five cases `bug_1326_*`. None reads the words for `later`.
