# Bug 89: nodes called the wrong body after a new federation

2027-01-06. In force. Fixed.

**How it showed.** `[peers.2]` outlived the numbering, and one fault then stopped the board. A tester of the operator's tools found it.

**The cause.** The setting goes by number, and `join` left it.

**The fix.** `join` refuses a federation in which such a number means another body, and says what to write in its place. It does not rewrite the file, since two files cannot be changed at once.
A round of an earlier federation finds each moved peer by its key.

**Tests.** `tests/cases/operators/bug_89_a_moved_peer_is_called_at_its_own_machine.py`, which failed before the fix, and `a_moved_peer_is_called_at_its_own_machine_in_the_rounds_of_both_federations`. The tester's script passes.

**The cost.** One more step for an operator who has such a setting.
