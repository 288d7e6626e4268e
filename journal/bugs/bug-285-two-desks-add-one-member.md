# Bug 285: two desks gave one late member two votes

2027-01-08. In force. Fixed. Its second search is replaced by [additions-carry-a-pseudonym](../additions-carry-a-pseudonym.md).

**How it showed.** On five real nodes, in two ways. Two copies of a folder added Evelyn at once, in different constituencies, and each printed a code. And with nothing at once: one desk's `add bob eve` had no answer
during an outage, another desk added eve, and the first then ran its command again, as it had been told to. It printed a second code for her.

**Cause.** The board does not know who has a slot, so only the desks can keep a person to one. A desk looked for other desks' additions before it chose a slot, and never afterwards. An addition that it had begun came before
whatever it found. Two desks that add the same list choose the same slots and send the same bytes, which hid this.

**Fix.** An unfinished addition gives way to a slot that the person has. And once its addition is on the board, a desk looks again, before it shows a code. If the person has another slot, it revokes its own.
Of two additions one is later, and its desk sees the other. Both may, and then the person has no vote until one desk runs the command again. The count of changes that spares the search is taken only from servers that have
reached the desk's own receipt, since a count that lacked its own change could hide another's.

Three desks added overlapping lists of 42 people, and marked, reissued and revoked others. About 115 commands were killed at random and run again, while one or two of five nodes kept restarting. Then every code was tried.
In one run before the fix, 12 people had two votes, and no desk could export. In one after it, each had one, desks had reported 16 withdrawals, and the three exports agreed with the votes.

*Rejected: the lower slot wins.* The desk with the higher may have been first, seen nothing, and sent its letter.

**Its limits.** A withdrawal spends a revocation. The search goes by T+1 servers, which may lag. A desk that is killed between the addition and the search, and then reissues instead of adding again, gives a second code.
So the guide still keeps additions to one desk.

**Tests.** `desks.rs` of the guides' tests has both ways. Each failed before.
