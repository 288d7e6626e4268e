# Bug 764: a round that was retired by hand stopped the desk and `forget`

2027-01-09. In force.

**How it showed.** A tester of the operator's tools had too few servers keep the record, so the board never retired the key. Each body retired and removed the round by hand. Look-ups were then uncertain, and `forget` kept the desk.

**Cause.** The board calls such a round sealed for good, and both took a sealed round for one that the nodes serve.

**Fix.** It counts as over once M − T servers do not serve it, and as many say that they do not hold it as approved. The first alone would also be true while all nodes start, and `forget` could then destroy the desk under an embargo.

**Test.** `tests/cases/help-desk/bug_764_*`.

**Cost.** One more round of requests for a look-up in a sealed round.
