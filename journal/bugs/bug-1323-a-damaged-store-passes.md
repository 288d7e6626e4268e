# Bug 1323: a backup or a damaged store passed for sound

2027-01-10. In force. Fixed.

**Found** by three testers of the desk. One flipped bit sent a member's code to a neighbour. A backup that was put under a crash's journal knew the newest token, and lacked its row. A backup that took over sent a newcomer's code to their id's last holder.

**Cause.** Nothing checked a row, or tied a token to the rows. Nothing noticed that another copy had added an id again.

**Fix.** Checksums and [a seal](../a-sealed-store.md). An addition on the board that neither this copy nor any merged one has made puts that id's row in doubt. Only a merge, a list with news for that row, or `import --list` lifts that.

**Cost.** See that entry.

**Tests.** Three cases `bug_1323_*`. `store/tests.rs` changes a bit in every used byte of a store, and tries every mixture of a backup's pages with later ones.

**Left.** [Bug 1405](bug-1405-a-take-over-loses-addresses.md). A copy that has no row for the id when it sees the addition, and later merges a third copy with the last holder's row, does not doubt that row. This is by reading only.
