# Bug 1413: two desks of one name

2027-01-10. In force. Fixed in part.

**Found** by a reader of the code. Two desks with the same `--desk` name and stub both heard HAND OUT for one member.

**Cause.** Both send the same bytes, so the board cannot tell the second from a repeat of the first.

**Fix.** The desk's own log can. A folder that finds the mark on the board, and has never asked for it, is told that the paper is another desk's. If it asks again, it hears HAND OUT, since a desk that was restored from a backup has lost its log and still holds its stubs.

A random part in each copy's name was the other way. It would end the guarantee that a desk gets the same answer from any folder, and a member whose desk had died after the mark would get no paper at all.

The first form looked only for a try in the same round, and refused a desk its own mark in a rerun. A test of the guides showed that.

**Cost.** A repeated mark reads the log.

**Tests.** The case `bug_1413_*`.

**Left.** Two such desks that ask within one block both get the receipt, and that case is expected to fail. A clerk who asks again against the advice hears HAND OUT.
