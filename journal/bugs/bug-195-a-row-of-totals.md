# Bug 195: a row of totals became a member

2027-01-08. Replaced by [a second fact for every list](../a-second-fact-for-every-list.md). Fixed.

**How it showed.** Four members and a last row `Total,4,` made a roll of five. Two votes then lost a motion that needed half of the roll.

**Cause.** Any row with a new id was a member.

**Options.** Dropping such rows would lose a member whenever the guess is wrong, so they are refused. Refusing every id that is unlike the others would stop a list with one member called `chair`,
with no way out. Requiring the number of members is the only certain check, but would break every existing `round.toml`.

**Fix.** `cli/issuer/strays.rs` refuses an id with no letter or digit, a word for a total, a phrase or a nameless word among ids that are codes, and a last row that alone has no name.
The message says how to keep a true member. These are heuristics: a footer with a plausible id and a name passes them. `member_count` and the number in `propose`'s question are the backstop.

**Test.** `a_total_a_footer_or_a_rule_is_refused_at_its_line` in `cli/tests/organiser/lists.rs`.
