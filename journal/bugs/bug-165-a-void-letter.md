# Bug 165: `invite` wrote a void letter for a member who had moved

2027-01-06. In force. Fixed.

**How it showed.** A tester of the tools made a move again in a correction, as `invite` demands. `invite` then wrote that member a letter for the old slot, and its link was refused.

**Cause.** Every row got its first code, whatever had become of the slot.

**Fix.** A member whom this folder has revoked, moved, reissued or marked gets no letter, and `invite` names them. One of two issuers' revocations does not void a code, so there the letter is left out only after a move.

**Test.** `invite_writes_no_letter_whose_code_it_has_made_void` fails without the fix.

**Cost.** Running `invite` again after such a change writes fewer letters than the first time. Those that it writes are the same.
