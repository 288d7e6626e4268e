# Bug 31: one body's address stops every round

2027-01-06. In force. Open.

**How it showed.** With an underscore in one node's host name, every node restarts the round again and again. Found by a reviewer of the commands.

**Cause.** Nothing checks the addresses in a federation, and the board fails as a whole on one that it cannot parse.

**State.** Not attempted yet. Such a peer should count as down, and `init` and `federation` should refuse the address.

**Test.** `tests/known-issues/bug_31_one_bad_address_stops_no_other_node.py` is expected to fail.
