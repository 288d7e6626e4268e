# Bug 1403: a ballot under a code that was just issued

2027-01-10. In force. Fixed. It was guarded already, and only a test was missing.

**Found** by a reader of the code and the journal. A server that lacks a change to the roll cannot tell that a ballot under the new code is authentic. So it might give its word, and with T liars make the seal, while that ballot waits.

**What holds.** If the change reaches the server before its word, it checks the ballot then, and waits for it. If not, T + 1 peers' heartbeats show more changes than it has, and after 1.25 s that counts as an absence. The code was confirmed before the close, and the shortest closing period is 4 s. For fewer than T + 1 honest nodes to have the change by then, over T would have to lag, which is more faults than parmix tolerates.

**Test.** `a_server_that_never_hears_of_a_code_from_the_close_lets_no_liars_seal_without_its_ballot` plays it on nine simulated servers. It passes with no change to the product. It has not been played on real processes.
