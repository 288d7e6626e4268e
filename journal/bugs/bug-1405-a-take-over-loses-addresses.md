# Bug 1405: a take-over loses confirmed addresses

2027-01-10. In force. Fixed in part.

**Found** when the store was designed, and shown by a tester: a backup took over and imported the newest list, and a code went to a mailbox that a clerk had replaced.

**Cause.** The change was only on the lost disk, and the board's token did not say whose row it had changed. The first fix held every code back until any import was confirmed, so a yes to an old list still sent that code astray.

**Fix.** Each token is now [a note that only the desk can read](../notes-of-writes.md). It names the member and a hash of the new address. That member gets no code while the row has another address, until a person gives one. Nobody else is held back. No signed format has changed.

**Cost.** One more sync of the store for each write that changes an address, and a block of the board for each address, up to 16. Nodes keep 16 bytes of memory for each serial.

**Tests.** Two cases `bug_1405_*`, the second case of bug 1560, and the take-overs of `guides/desk_faults/rows.rs`, which now say yes to the backup's old list.

**Left.** A late member's row that is only on the lost disk has no cure: `bug_1405_a_take_over_loses_no_late_members_row` is expected to fail. Where no board can describe the lost writes, a yes to an old list still lifts the hold. That is so for writes of 0.6.0, a large merge, and [bug 1409](bug-1409-a-stale-desk-and-a-gone-board.md). After a lost import of more than 16 addresses, any members' list that changes a row is believed, even one that is older than the lost one.
