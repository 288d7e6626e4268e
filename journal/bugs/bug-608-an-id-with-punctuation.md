# Bug 608: a member was added again as `1’028` or `1014,`

2027-01-09. In force.

**Found** by a tester of the returning officer's work. Both were added beside 1028 and 1014, and got a second receipt. `issuer add late.csv` added a member of that name.

**Cause.** A desk has only hashes of ids, so it tried a fixed list of spellings. No such list is complete.

**Fix.** `issuer/spelling.rs` gives each id a key: its letters and digits after NFKC, with the digits of any script, and without leading zeros. The members' list is checked by that key.
For an addition, `issuer/newcomers.rs` goes to where the ids themselves are:

1. It reads the members' list, and believes only rows that are on the roll. It reads this desk's late members too.
2. For other desks' late members, it asks the board about the key, and about the key in each layout that the roll has: `ab77` and `ab-0077` for `AB-77`.
3. It refuses an id whose kinds of character no member has, until `--unusual-id` confirms it. That is not `--other-person`, so that confirming a shape does not turn off the other two checks.

**Why the pseudonyms did not change.** Hashing the key would let the board refuse every twin. But late members of 0.4.0 are stored under the old pseudonym, and a desk of each version would give one person two.
So nothing that is stored depends on the key. Two ids on an existing roll stay two members, and its list is not refused for them.

**What was left** is [bug 722](bug-722-two-desks-two-spellings.md), which made that change of format after all. Two desks could add one late person in two spellings that are not one number, if they do so at the same moment, or if the first used a layout that no member has.
Late email addresses that differ only in punctuation are compared only at one desk.

**Tests.** The property tests `every_spelling_of_an_id_has_its_key` and `no_respelling_of_a_members_id_becomes_a_second_member_unasked`, `no_desk_adds_another_spelling_or_an_unusual_id_unasked` with three desks,
and the case in `tests/cases`. Older tests that add "eve" to a roll of numbers now confirm that id.

Folders that 0.4.0 made were tried once, with `1-23` and `12-3` on the roll and `1014,` among the late members. Every member was found, and `invite` gave the same codes.

**A tester of the fix** added `2024-315` beside `2024-0315`. An id of several numbers now has a second key, in which each has lost its zeros. Other desks' late members are not asked for under that one.

**Letters and digits alone proved too coarse.** A program that follows the guide had `s2-9` and `s0-29` refused as one member, and any roll of a branch and a number has many such pairs.
So two ids with the same signs between other numbers are two, in a list and for an addition. The price is that a sign typed one place too far makes another id, as a wrong digit does.

**Cost.** Each `issuer add` reads the whole members' list. A desk without the list must confirm each new id. A new list with both `1-23` and `123` needs `member_count`.

## A misplaced hyphen

Letting `1-23` and `12-3` be two reopened the bug: the last tester added `12345-678` beside `1234-5678`, and voted twice. A late id is now apart only if some member has its layout, and the property test for additions leaves out no pair.
