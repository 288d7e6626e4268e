# Bug 197: a second spelling made a constituency of one

2027-01-08. In force. Fixed.

**How it showed.** One member of 402 had `St. Ives` for `St Ives`. That constituency had no candidates, so the member was not asked for a delegate. The check for tiny constituencies passed it, since it had no count of its own.

**Cause.** Only names that differed in case or encoding were taken for slips.

**Options.** Merging names that are alike is wrong for Håbo and Habo, which are two Swedish municipalities. Refusing all that are one letter apart would stop Ward A and Ward B.

**Fix.** Names that look identical are merged. Those with the same letters and numbers are refused, and so are those one slip apart if one has at most a twentieth of the other's members.
Giving both a table in `round.toml` declares that they are two. A slip of two letters, or a second name for the same place, still passes. `propose` lists every constituency with its size.

**Test.** `a_constituency_in_two_spellings_is_refused_unless_both_are_declared` in `cli/tests/organiser/lists.rs`.
