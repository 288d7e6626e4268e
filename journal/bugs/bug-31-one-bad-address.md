# Bug 31: one body's address stops every round

2027-01-06. In force. Fixed.

**How it showed.** With an underscore in one node's host name, every node restarts the round again and again. Found by a reviewer of the commands.

**Cause.** Nothing checks the addresses in a federation, and the board fails as a whole on one that it cannot parse.

**Fix.** The board logs such an address and takes that peer for down, so a federation that already has one works. `init` and `federation` refuse the address, by the
board's own rule. A bad address for blobs or for the public fails only the requests that go to it.

**Tests.** `a_peer_whose_address_cannot_be_called_counts_as_down` in `board/tests/sockets.rs`, and `tests/cases/operators/bug_31_one_bad_address_stops_no_other_node.py`.

**Cost.** A body whose host has such a name must use another name, or its address.
