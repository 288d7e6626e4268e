# Bug 180: `add 315` gave the member 0315 a second vote

2027-01-07. In force. Fixed.

**How it showed.** A caller or a spreadsheet drops the zero of 0315. `reissue 315` finds no such member and points to `add`, which gave a second code without a word.
Both codes got receipts. A tester of the operator's tools found it.

**The cause.** `add` looked for other spellings only when a correction owed that addition.

**The fix.** `add` refuses, and names the other id, if that member has voted, can vote, has paper, or is being added, also by the same command. `--other-person` lets a true
late member in. It is not needed if the other is revoked, if both ids are on the list or were two members of a replaced round, or to run an addition again.
The check goes by this folder's notes, so it misses a late member whom only another copy has added.

**Tests.** `an_id_with_other_leading_zeros_is_added_only_as_another_person` failed before the fix. Two older tests add such ids on purpose, and now give the option.

**The cost.** One option, which holds for every member that the command names. With two issuers each must give it.
