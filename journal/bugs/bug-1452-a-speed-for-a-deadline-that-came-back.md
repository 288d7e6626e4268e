# Bug 1452: the second verifier refused a speed for a deadline that came back

2027-01-10. In force. Fixed.

**Found** by a tester of the core, after a tester of the verifiers had suspected it by reading. One server's clock was fast for three seconds. The chair closed too soon, and the bodies extended the vote to its first cutoff. The second verifier called the record wrong, and named that server.

**Cause.** The server stated its speed for the first cutoff, for the chair's, and for the first again. The nodes remember only a server's latest statement. The specification and the second verifier remembered all.

**Fix.** Both now ask only that the latest is for another deadline, since such boards are final already. It came with [bug 1344](bug-1344-the-verifiers-differed.md), and costs nothing.

**Test.** `bug_1452_both_verifiers_accept_a_close_that_the_bodies_took_back`.
