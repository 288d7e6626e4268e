# Bug 18: one liar spoke for the round in `status` and `abort`

2027-01-06. In force. Fixed.

**How it showed.** `status` showed an honest server as blamed, and with a stranger's help an open round as aborted. `abort` confirmed a request that
was not on the board. Found by a reviewer of the commands, and a reviewer of the public port.

**Cause.** The overview attested three numbers, and took all else from the first node that had them. With fewer than T+1 answers it took the least of
those that came.

**Fix.** `client/overview.rs` keeps only what T+1 servers state of the board, and what is signed. The word "aborted" supports no other stage. The rest
is one server's word, and `status` names that server. With fewer than T+1 servers there is no overview, and the exit code is 4. A stranger can still
keep `status` from hearing enough of them: that is bug 51.

**Test.** Three tests in `client/tests/liars/status.rs`. All fail without the fix. The case with one liar now passes. The one with a stranger was not
played again. `a_new_round_on_an_old_node…` now has two bodies approve, since one no longer gives a status.

**Cost.** Until T+1 bodies have approved a round, only `status --nodes` shows it.

A tester of the fix found two faults in it, each now with a test. An extension that only a liar held was shown as the cutoff: it now takes T+1 servers, as on the page.
And in a great outage an open round was said to wait for approvals: `status` now says UNCONFIRMED, and gives each node's own word and the signed notices.
