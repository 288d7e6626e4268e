# Bug 111: `invite` writes the letters of an aborted round

2027-01-06. In force. Fixed.

**How it showed.** A majority aborted a round after its key was made. `invite` wrote its letters, and said to send them. A tester of the operators' tools found it.

**The cause.** `invite` asked the nodes only for the key.

**The fix.** It asks for a status that T+1 servers confirm. It exits 5 after an abort, and writes no letters after the seal.

**Tests.** `an_aborted_round_gets_no_letters` failed before the fix. The script now passes.

**The cost.** The first `invite` needs T+1 servers to answer, where one receipt was enough.
