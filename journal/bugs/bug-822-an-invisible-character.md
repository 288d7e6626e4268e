# Bug 822: an address with an invisible character was mailed as it was

2027-01-09. In force.

A tester of the clients put a space of no width before an address, as pasting does. A server that takes any script accepted it, so the member got neither a mail nor a letter.

**The cause.** Addresses were only trimmed. **The fix** drops the characters that ids and names already lose.

**The test.** `tests/cases/lists/bug_822_an_invisible_character_is_no_part_of_an_address.py`.
