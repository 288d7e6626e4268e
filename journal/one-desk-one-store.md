# One desk, one store

2027-01-10. In force. It replaces the copies of [a desk with no memory](a-desk-with-no-memory.md), and ends bugs 739, 757, 892 and 895. Its former values are replaced by [one rule for rows](one-rule-for-rows.md).

**The problem.** Any copy of an issuer's folder could act, and the board holds only hashes. So the desk's memory came back, unreplicated: `amendments.json`, notes of unfinished reissues, `requests/` and `*.sent`. The members' list stayed live beside them.
Of the 205 bugs from 687 to 892, 25 lay here, by a model-labelled count. Three were open, and a tester of the console found a fourth:

| bug | what went wrong | its cause |
|---|---|---|
| 739 | a code went to an address that another copy had replaced | several writers, and no versions |
| 892 | a revoked slip hid a live second spelling of an id | spellings were guessed against hashes, and only the first hit was kept |
| 757 | a second reissue gave the lost code again | one command meant both "again" and "a new loss" |
| 895 | an exact copy of a member's row was added under a new id, and both voted | only ids were compared |

**The decision.** Each issuer has one writer and one transactional store, `desk.sqlite`. The list is frozen into it at `invite`. A token on the board shuts out a copy that has missed a write. [The guide](../docs/help-desk.md) has the commands.

## SQLite or redb

| | SQLite, by `rusqlite` with `bundled` | redb 5 |
|---|---|---|
| the console, a mailing and a command in one folder | its ordinary use | possible, by modes whose locking changed in the last releases |
| a unique index, and rows by version | one line each | a second table, kept by hand |
| erasing | `secure_delete`, and a journal that stays one file | copy on write leaves old pages until they are reused |
| reading it without parmix | `sqlite3` | nothing |
| the build | C, and six packages. The build needed a C compiler already | Rust |

We chose SQLite on the first and the third row. Neither was timed. The journal mode is `PERSIST`: a write-ahead log needs shared memory, which NFS lacks, and a deleted journal would leave members' rows in blocks that `forget` cannot overwrite.

## The rows

The first plan was one row of SQL for each member. We estimated 3 to 4 s more for an `invite` of 2.4 million, and did not build it. The frozen list is stored in the chunks in which it was read, and `members` has only those who were added or changed since, under a unique id.
A search for one frozen row scans the chunks, as 0.5.0 scanned the file.

A record keeps every value that was replaced. That one rule serves an old list that is run again, an export that lags behind the desk, and a merge: a cell is the later if its copy has replaced the other's. If neither has, or both, it is a conflict.
Version vectors would be exact between two stores, but the copies of 0.5.0 have none, and they are the ones that must be merged. A member in conflict gets no code, since either address may be the replaced one.

**An edited list stops the mail.** Ignoring it in silence would have been bug 739 again: the officer mends an address, and the code goes to the old one. Importing it unasked is what bred 725, 770, 801 and 802.
So the store keeps the list's hash. If that differs, the rows are compared, and a list that was only saved again passes.

## The serial

| option | why not |
|---|---|
| a number in each change's stamp | an address makes no change. Changes are copied into every round, so both verifiers and every record would change |
| a reissue as the sign of a new address | the code must stay valid, and a member who has voted cannot be reissued |
| a number alone | two copies at 7 both sign 8. The bytes are the same, so both get the receipt |
| **a number and a random token, in an act of the register's own chain** | |

No round repeats the act, so no record has one, and neither verifier nor the checker reads it. It is in the specification and in `vectors/registers.json`. A register of version 4 takes it, since the rule is the program's and not the file's.

The write comes first, with its token, in one transaction. The token then goes on the board, and only then is a change signed or the write reported. A backup that knows a token therefore has its write too. The other order would let a backup from between the two steps pass for current.
A store is in charge if it knows the board's token, and not only if that is its latest. So a mailing needs no lock while a clerk writes, and a board that begins again shuts nobody out.
A command that changes nothing writes nothing, so a refusal in an old copy does not shut the real desk out. Look-ups and marks for paper need no store for members of the roll, and still work in any copy.

## Requests

A request is a row before its change is signed. The store also keeps the register's changes in order, for a change of bodies, and copying a change there files its row in the same transaction. So a crash at any point leaves an id reserved, or filed, and never a vote with the last holder's address.
We meant to store each signed change too. That costs a sync for each member, and gives nothing: the request's name gives the same change again, and only the board knows the order.

`reissue` draws a new name each time, and `resume` uses the stored one. A new reissue drops an earlier one that is not on the board, whose resumption would void the new code. It first dropped one that was on the board too, which lost that code if the new one was then refused.

## Second votes

One function compares a newcomer with every row, every unfinished addition and each earlier row of the list, and returns all that are alike. It also runs for a member who is added again, which ends the lead in [the last tests](testing-the-last-fixes.md) that the earlier of two spellings could come back.
The other lead was that `add --list` vouched for another desk's slot. Now a late slot serves only if the store has filed it, and only `merge` and `import` file another copy's.

A name alone is too common, and so is an address: a household shares it. It takes both, or the same name with no cell that differs. One slip in the name is forgiven, and a former address counts.
After a take-over the board may have late members whom the store lacks. They cannot be compared, so nothing is guessed: each newcomer needs `--other-person` until they are filed.

## What it costs

2.4 million members, 215 MB, no printed letters. Three runs of each in turn, in the optimised test profile, on four cores of an AMD EPYC that also ran the five nodes. The host's load was 66 to 89.

| | 0.5.0 | the store |
|---|---|---|
| `invite` | 24.5, 21.3, 19.2 s | 22.4, 21.3, 19.4 s |
| its CPU | 35.3, 33.1, 34.8 s | 36.8, 35.3, 35.0 s |
| `mail`, until the first mail | 12.1, 11.4, 10.7 s | 5.5, 5.7, 5.9 s |
| mails a second, over the next 8 s | 441, 454, 437 | 576, 436, 456 |
| `mail --again` for the last row | 1.7, 1.9, 1.9 s | 1.3, 1.2, 1.1 s |
| the console's first search | 8.1, 10.3, 9.6 s | 3.0, 2.3, 2.5 s |
| a search for an id | 23, 23, 18 ms | 20, 20, 23 ms |
| for the commonest name | 188, 195, 152 ms | 134, 178, 124 ms |

`invite` takes the same time, and about 4% more CPU. The mail server was a script on the same cores, so it may hide the further question that each mail now asks. The store needs as much disk as the list.

**The code did not shrink.** The study expected 800 lines in place of 1,870. Those seven files are gone, with the guessing of spellings, the name in a request's id and `--overwrite`.
But `desk`, `office/issuer`, `office/help_desk` and `cli/issuer` went from 10,842 lines to about 12,550 with their tests. The import, the merge and their commands take 800, the reader of old folders 400, and the store 1,000.

## What a tester found

- Any copy could put the first serial on a successor. A `propose` that was answered with no gave a stale copy the new register, and it shut the real desk out. We had known of that gap, and wrongly thought that someone had to hand it the file. The store now notes what it has signed.
- A desk of 0.5.0 that had not worked since the upgrade had no copy of the changes. With all nodes restored it signed an empty list, and void codes counted again. Its log now stops that.
- A request that found the board silent was never written, and yet its answer named `resume`, which then had nothing to do. It now says NOT DONE. Writing it first would need the board's facts, by which it is judged.

## What is left

- Whoever takes over with a backup has lost the addresses that were changed since. The command says so and asks, and no board can say whose they were.
- A copy of 0.5.0 that sends codes before any other copy has been used is not stale yet. The upgrade's first step is therefore the merge.
- A new register starts with no serial, so the copy that signed it is in charge. A stale copy that signs while the old board is gone cannot be told from the desk.
- [768](bugs/bug-768-one-issuers-mistaken-revocation.md) is open. The board would allow the cure: the issuer who revoked goes first, and the other then moves the member into that slot. But look-ups show only the first issuer's slots, and a second issuer that could offer slots to the first's desk needs a review of its own. It was not built.
- [824](bugs/bug-824-an-addition-across-the-upgrade.md) is open. The store cannot tell an addition of 0.4.0 from a cheat either.

## The tests

`guides/desk_faults.rs` plays seeded work with one and two issuers on real nodes. It kills commands at a random sync, works in stale copies, merges, and loses the working copy. Each folder of letters is held against the board as it is written.
The case `bug_892_the_desks_of_0_5_0_are_merged` makes three copies with 0.5.0 itself.

| deleted or changed | its successor |
|---|---|
| the tests in `amendment.rs` and `amendments.rs` | `record/tests.rs`, and for the rules of old files `store/tests.rs`. `an_overwrite_holds_once` went with the option. The rules for a live list's renamed columns and filled-in names hold only at the upgrade |
| those in `newcomers.rs` | `lookalikes/tests.rs`, with the same pairs of ids. Two that listed guessed spellings went with the guessing |
| `a_note_that_a_backup_brings_back_repeats_no_reissue`, the two `an_unfinished_reissue_never_gives_…`, the case `757_a_restored_folder` | `a_backup_of_an_unfinished_reissue_never_gives_a_lost_code_for_a_new_one` |
| `a_second_loss_voids…`, `a_reissue_whose_codes_were_not_delivered…`, the case 820 | the same, with `resume` |
| `a_list_that_failed_for_some_is_run_again_and_voids_no_letter…` | reversed, since that promise was bug 757 |
| `a_desk_reads_the_list_only_as_far_as_its_member…` | `an_upgrade_sends_no_code_to_either_of_two_rows…`, and the import's refusal of an id that comes twice |
| `guides/desks.rs`, in which copies raced | the same races, between copies and in one folder |
| two tests of `guides/changes.rs` that repeated a request in a stale copy | they repeat it in the desk, or in a current copy |
| `a_new_letter_has_the_row_on_file…` | a respelt or missing row now asks for an import, and a missing list stops nothing |
| the crash in `a_change_takes_two_people…`, which copied `requests/` back | an error after the change leaves the ticket |
| the seven cases of 722, 723, two of 739, the two of 888, and 892 | copies cannot both add now. `guides/desks.rs` has the races, the stale copy and the unknown slot, and the new case of 892 what 0.5.0 may have left |
| the cases 647 (`a_mailing_ends`), 659, 770, 772, 801, 802, 872, and three tests of `guides/mail.rs` | the same, with an import after the edit |
| the cases 647 (`a_copy_with_less`) and 882 | a member whose row has left the list now keeps it, and gets their letter |
| the cases 648 (`a_repeated_addition`), 694 and 744 | the same promise, with a fault that the store can have. The case of 648 now fails before the change is signed, and `store/tests.rs` has the later failure |
| `guides/model.rs`, in which a second `invite` gave the first codes | it must give the codes in force, and none to a member with no vote |
| the mutation `two-desks-give-one-code` | gone with the notes. Four are new |

## What an independent tester found (bug 932)

All five were places where a doubt or an unfinished step was forgotten.

| fault | cause | now |
|---|---|---|
| A merge that was cut short never named a member with two votes | Only rows that were new to the store were compared, after the write | Every merge compares all of the other copy's late members |
| A list that was mended back to a replaced mailbox was passed over, and the code went to the mistaken one | Cells that an import would *keep* did not count as a difference | They stop all codes until `import` has shown them, if the value on file came from the list. Our first mend stopped for every kept cell, and so for any list that was merely saved again after an `amend` |
| Amending a name settled a conflict of addresses | A conflict was settled as a whole | It is settled column by column |
| `add` and `resume` posted a code to an address in conflict | Only `reissue` and `move` asked | All four do |
| After a killed `amend`, a waiting letter kept the old address | Remaking the letters came last, and was not recorded as owed | `resume` makes all waiting letters again. Recording the debt would have been one more thing to forget |

An `import` of an unchanged list still settles a conflict for the list's value, after a yes, and shows only the member's id. The case of bug 697 gained a `take-over`, since its stolen copy is now shut out until it runs that.
