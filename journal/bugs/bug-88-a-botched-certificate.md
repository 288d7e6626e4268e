# Bug 88: a node with a bad certificate did not start

2027-01-06. In force. Fixed.

**How it showed.** After a renewal that forgot the key, the node exited at its next start, and neither voted nor mixed. A tester of the operator's tools found it.

**The cause.** An error in the PEM files ended the start.

**The fix.** The node logs the error, runs with no certificate, and reads the files every five seconds. Its public port then fails every handshake, and never speaks plain HTTP. `preflight` still
fails. The metric of the renewal is 0 without a certificate, so that its alert fires.

**Test.** `tests/cases/operators/bug_88_a_node_without_a_certificate_still_votes.py` failed before the fix, and now also checks that mended files are taken up. The tester's script passes, once it no longer waits for
that node's public port.

**The cost.** A wrong path in the settings no longer stops the service. The log, `preflight` and the alert show it.
