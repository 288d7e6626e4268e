# Bug 194: a member voted as 1041, and again as 1041.0

2027-01-08. In force. Fixed.

**How it showed.** A late list came from an export that takes ids for numbers. `issuer add` gave `1041.0` a new code, although it refused `01041`.

**Cause.** Only leading zeros were known as something that a spreadsheet does to an id, and only `issuer add` knew of them. One list could hold `1041` and `01041` for one person.

**Options.** Making all spellings one pseudonym would be simplest. But pseudonyms are stored in `issuer.secret` as hashes of the id, and some registers do have both `07` and `7`.
So the hash stays, and `cli/issuer/ids.rs` has the one rule: `bare` says what spellings share, and `spellings` lists those to try against the hashes.
It covers leading zeros, a fraction of zeros, separators of thousands and a leading apostrophe.

**Fix.** `issuer add` tries each spelling. In the list that makes the roll, two spellings of a number are refused unless they differ only by leading zeros, are in one file, and have different other cells, since one export spells all its ids alike.
`1.04E+15` has lost digits, and is refused outright.
The first version refused twins in every list. A test of the desk then failed: its lists name members who are known to be two, and `add` has its own way out.

**Tests.** `an_id_that_a_spreadsheet_has_changed_gives_no_second_vote` in `cli/tests/organiser/lists.rs`, and the test in `ids.rs`.
