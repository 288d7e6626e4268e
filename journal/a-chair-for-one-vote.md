# A chair for one vote

2027-01-10. In force. The format is in [6.4](../docs/spec-rule-books.md#64-a-chair-for-one-round).

At a general meeting most members vote in advance, and the rest after the debate, at a time that nobody knows beforehand. Two rounds would need a rule across rounds against voting twice, and the hall's small round would hide its voters badly.
So it is one round, whose manifest names a chair. It takes the `Close` that a series already has, and the crowd is everybody.

A chair who could close at will could cut off the members who vote by post, or close on a handful and read them. So the manifest has the earliest close, which letters and pages state.
A round that opens late must also have been open for half of its promised time.

A `Close` cannot be taken back. The board would take one weeks ahead, for the earliest time, and the vote would then end before the debate did. So `chair close` refuses to send it more than a minute early.

One round of a register is open at a time, so no amendment can be put while this vote is open. Lifting that needs pages and desks that handle two open votes.
