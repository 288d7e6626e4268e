# Bug 1508: members who are struck out while servers restart hold the seal

2027-01-10. In force. Open.

**Found** by a tester of the fixes of [1454](bug-1454-struck-out-and-missed.md) and [1455](bug-1455-ghosts-after-restarts.md). Twice, six members with open pages were marked for paper while two servers restarted. Those four servers missed them for good, and their claims held the seal. No ballot is lost.

**Cause.** The edition of a presence's credential is not saved, so a restarted server cannot see that it has changed. The page's `left` is refused, so no repeat ends it.

**Not tried.** Saving the edition would mend it, and changes the note's format. **Test.** The timed expected failure of this number.
