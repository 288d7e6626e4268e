# Bug 1385: a stale copy of the desk founded a successor

2027-01-10. In force. Fixed. What is left is bugs 1409 and 1560.

This is bug 1409 too, in which the old nodes are stopped.

**Found** by a tester of suspected losses. With two nodes of five paused, a copy from before an `amend` proposed a change of bodies with no warning. A code then went to the replaced mailbox, and counted.

**Cause.** The copy was checked only on a board that was agreed to be live, and every other outcome counted as a pass. Whichever copy signed was then in charge on the successor.

**Fix.** A register's status gives each issuer's last serial, whether or not the board runs. The check has three answers. T + 1 servers with a write that the copy lacks refuse it. All but T servers with none put it in charge. Otherwise the proposal goes ahead, since it must work in an emergency, but no copy is in charge until a person runs `take-over`.

We thought of refusing the proposal unless `--new-register` is given. That only moves the hole to those who give it. It would be better to have the old nodes compare the serial as they sign, but the successor's signed file has no place for one before protocol version 6.

**Cost.** One more command where the old nodes are gone. A lying server can force that command too, while the board is down.

**Tests.** `organiser/line/desk.rs`, `tests/cases/*/bug_1385_*` and `bug_1409_*`.

**What is left.** A copy that goes stale after it has signed is [bug 1560](bug-1560-a-copy-goes-stale-after-it-signs.md). Whoever runs `take-over` in the wrong copy is not told. If all but T servers have lost the board, they vouch for any copy.
