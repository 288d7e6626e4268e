# Bug 136: a restart owed a clock's jump a second time

2027-01-06. In force. Fixed.

**How it showed.** All clocks jumped 5 s, and the cutoff moved by a minute. The servers then restarted, three at a time, and it moved by another. A tester of the fix of [bug 56](bug-56-forged-time.md) found it.

**The cause.** A node kept its jump across a restart, but not the cutoff that it owed for it. So it took the jump for a new one.

**The fix.** Both go into the journal's note on extensions, in the same write as the extension.

**Tests.** `a_jump_is_not_owed_again_after_a_restart` failed before. `a_jump_that_no_extension_has_made_up_for_is_still_owed_after_a_restart` guards the other side.

**The cost.** The note is 16 bytes longer, and is written once more for each jump before the seal. A note without them is still read, but an older program cannot read the new one.
