# Bug 281: a count got a code, and a member could not

2027-01-08. Replaced by [a second fact for every list](../a-second-fact-for-every-list.md). Fixed in part.

**How it showed.** Under six members, the rows `6,members` (a `COUNT` formula), `6,Total members` and `Printed,8 January by Sam` each became a member. So did a subtotal `2,,N Count` in the middle.
`01041,Ann Berg,2020-01-01` and `1041,Ann Berg,1/1/2020` were two members, since one cell differed. And true members were refused, with no way out but another id: `Flat 5` among numbers,
a last row with no name, and `abcdef` among hexadecimal ids. 0.3.0 took those.

**Cause.** The rules of [bug 195](bug-195-a-row-of-totals.md) and [bug 194](bug-194-an-id-with-a-decimal-point.md) guess by looks, and nothing could overrule them. So they had to be mild, and were still wrong both ways.

**Fix.** A guess is now apart from a certainty. `member_count` overrules a guess, since a list with a row too many fails it. That let the guesses grow: an id that is the number of the rows above,
a label such as "North Count", a last id that alone is no number, and any two spellings of one number. Lists that only name members of the roll are no longer judged by guesses.
A list of exceptions in `round.toml` was the other way, but a block with 200 flats would have to name each.

**Left.** An organiser who copies `member_count` from the last row's number vouches for the footer too. A footer that looks just like a member still passes.

**Tests.** `a_total_a_footer_or_a_rule_is_refused_at_its_line` and `a_member_who_looks_like_none_passes_only_with_the_registers_count` in `cli/tests/organiser/lists.rs`.

**Still open on 2027-01-10.** A footer or a hidden row is taken for a member if the stated `member_count` happens to fit. Expected to fail: `bug_281_*`.

**Why no fix is possible for a footer.** In that case an export has lost its last member, and ends in the footer `2027,Annual Register`. Another society has the very same file and count, and its member 2027 is a firm called Annual Register. The program gets the same bytes from both, so it must wrong one of them.
We looked again at refusing every doubtful row, where `propose` now warns. That brings back the first half of this bug, since `Flat 5` then has no way in, and still misses this footer.
Only a second list of the ids, from another source, could tell. Whoever has one can compare the two.

**Left to try for a hidden row.** A workbook says which rows are hidden, so `propose` could refuse them. Showing or deleting them wrongs nobody, though a sheet that is left filtered hides true members too.
