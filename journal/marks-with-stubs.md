# A mark names a desk and a stub

2027-01-08. In force.

**The problem.** A mark voids a member's code, and its receipt says to hand out a paper. If that answer is lost, the desk must ask again. But a second HAND OUT could be a second paper, since a copy of the folder would get it too.
So each mark had a fresh nonce, no second run ever said HAND OUT, and the clerk was told to ask every desk ([bug 184](bugs/bug-184-paper-after-an-uncertain-mark.md)). A dropped connection was enough to get there.

**The cause.** Handing out a paper is an act outside the computer, and no answer can make it happen exactly once. It needs a token in the world that can be used only once.

**The design.** The mark carries a desk's name, of 24 bytes, and the number of a stub. The board takes one mark for a slot, so one stub stands for that member's paper. The signature is deterministic:
the same desk and stub get the same receipt from any folder, even after the close. Any other is refused, and a look-up shows which stub it was. The clerk hands out a paper if that stub is not signed off for that member.
The number goes on no ballot, since the board links it to a slot.

**The defaults,** for `parmix issuer paper ID` as 0.3.0 documented it.

- The desk is a keyed hash of the folder's path and the machine, so a copy is another desk without anybody thinking of it.
- The stub is the desk's next, and is noted before the mark is sent. A run that showed no line is repeated with the same stub.
- *Rejected: the voter number as the default stub.* It needs no note. But a member who came back to the same desk would get HAND OUT again, and a clerk who follows 0.3.0's guide keeps no stubs.
  So once a line has been shown, the next run takes it for a second visit, and names the stub. `--stub` asks again.

**Its limits.** A command that is killed between showing its line and noting that repeats the line, with the same stub. Two desks that are given one name and one stub for one member both hear HAND OUT.
The board does not refuse one stub for two members: the desk's own notes catch the slip unless they were restored, and [each still gets one paper](review-of-the-desks.md). The board shows which desk served which slot, and in what order.

**What it costs.** A mark has 100 bytes, where it had 72. It is a new action, valid from version 4. The old one is valid only before that, so old records verify.

**Tests.** `paper.rs` of the guides' tests has a lost answer, a copy, a restored secret, the other issuer, and three desks that race for ten members. `lagging.rs` has servers that hide the first mark.
