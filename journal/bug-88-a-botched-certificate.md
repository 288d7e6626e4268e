# Bug 88: a node with a bad certificate does not start

2027-01-06. In force. Open.

**How it showed.** After a renewal that forgot the key, the node exits at its next start, and neither votes nor mixes. Found by a tester of the
operator's tools.

**Cause.** An error in the PEM files ends the start.

**State.** Not attempted yet. The node should run without a certificate, and read the files again now and then.

**Test.** `tests/known-issues/bug_88_a_node_without_a_certificate_still_votes.py` is expected to fail.
