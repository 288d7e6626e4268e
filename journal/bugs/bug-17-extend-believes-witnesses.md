# Bug 17: `extend` called one signature certain

2027-01-06. In force. Fixed.

**How it showed.** With three lying servers and one lying witness, one operator's consent was called a certain extension. Found by a reviewer of the
commands.

**Cause.** The command allowed for T liars, but counted witnesses' answers too. It ignored the number of signers.

**Fix.** Only servers count for "on the board" and "too late". "Held" needs enough servers, or enough nodes to allow for as many liars as the board
can bear. Nothing is certain without a majority's checked consents.

**Test.** `a_witness_that_lies_beside_three_servers_decides_nothing` in `cli/operator/extend.rs`. The case that first showed the bug now passes.

**Cost.** Before the extension is on the board, "certain" takes seven servers or eight nodes of the eleven, where it took any seven nodes.
