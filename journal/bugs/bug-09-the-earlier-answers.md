# Bug 09: `submit` cast earlier answers in place of new ones

2027-01-06. In force. Fixed.

**How it showed.** Yes was given an hour before the opening. On the day `--answer No` exited 0, and Yes was counted. Of two runs at once, the winner
often exited 1. Found by a reviewer of casting.

**Cause.** `submit` signed without looking at the time, and sent whatever waited beside the receipt. Nothing kept two runs apart.

**Fix.** It signs nothing until this machine's clock, or those of T+1 servers, have reached the opening. Beside a waiting ballot it keeps a hash of
the member's codes, the submission and the plaintext. The same answers resend the same bytes, as promise P76 says. Other answers stop the command, and
`--resend` sends the old ballot. That file is also the lock for a second run.

**Test.** Two tests in `cli/tests/guides/casting.rs`. Both fail without the fix, and the case that first showed the bug now passes.
`of_two_votes_at_once…` asserted the bug: it now expects other answers to be refused, and the same bytes for the same ones.

**Cost.** While a ballot waits, whoever has both that file and the member's codes can try answers against it. A plain hash would have allowed that to
anyone with the file. Asking for `--resend` every time would have broken P76.

If a receipt is there already, the command still exits with 0 and sends nothing, whatever the answers. A tester of the fix saw that the JSON did not tell. It now has `"earlier": true`.
