# Bug 1348: a correction stopped the chair, and `invite`

2027-01-10. In force. Fixed.

**Found** by a tester of the organiser's commands, in three ways, and by one of the console in a fourth.

| what showed | cause | fix |
|---|---|---|
| No body approved a correction, the first round opened, and its chair could not close it | The chair's folder had only the correction's manifest, which the board does not list | The folder keeps the ids of the rounds that it had before, and also goes by `follows`, which is all that a folder of 0.6.0 has |
| `invite` said that the round had not started, for as long as it was open | It took the folder's last proposal | Once an earlier round has opened, it takes the round in force |
| A chair who had begun to wait for the result got none after a correction | The correction is vote 1 too, and found the other's record in `votes/1` | A folder with another manifest is moved aside. The console begins to verify a single vote only once it has opened |
| The console's Approval said that enough bodies had approved, of edits that were never sent | Only other screens compared the settings with those that were proposed | Approval warns too, and offers to go back |

**Options.** The chair could find its vote by its key alone. That fetches the manifest of every round on the board twice a second until the bodies approve, and fails on one that they have removed.

**Cost.** One more small file in the chair's folder.

**Tests.** The four cases `bug_1348_…`.

**Left.** The console knows the proposed settings only if it made the proposal itself.
