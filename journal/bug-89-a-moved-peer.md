# Bug 89: nodes call the wrong body after a new federation

2027-01-06. In force. Open.

**How it showed.** `[peers.2]` outlives the numbering, and one fault then stops the board. Found by a tester of the operator's tools.

**Cause.** The setting goes by number, and `join` leaves it.

**State.** Not attempted yet. `join` should renumber it, or it should name the peer's key.

**Test.** `tests/known-issues/bug_89_a_moved_peer_is_called_at_its_own_machine.py` is expected to fail.
