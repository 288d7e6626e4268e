# Bug 391: a second `reissue` left a lost code valid

2027-01-08. In force, but for how a reissue is named: see [bug 392](bug-392-a-code-that-two-desks-gave.md).

**How it showed.** The guide of 0.3.0 says to run `parmix issuer reissue ID` whenever a letter is lost. After [a desk with no memory](../a-desk-with-no-memory.md), the second such run printed the first one's code,
and exited with 0. A script saw success, and whoever had found the second letter could vote.

**Cause.** A request was named by its words alone. "Again, since I saw no answer" and "again, since that code is lost too" have the same words. What differs is whether the first run handed its code over, and only that desk knows.

| option | a run after a crash | a second loss | two desks at once |
|---|---|---|---|
| as it was, but a repeat exits with 3 | fails, where 0.3.0 succeeded | voids nothing | one code |
| always a new request | spends a reissue, and voids a list's letters that are in the post | voided | two codes, one void |
| the log says whether the last run ended | the same code | voided, unless the log lost its last line | depends on the name |
| a random name, noted until the code is handed over | the same code | voided | two codes, one void |
| **named after the code that it voids, and noted likewise** | the same code | voided | one code |

The log was ruled out because it is evidence: other desks' logs are copied in beside it, and a decision must not change with them.
The random name was written first. It was dropped on reading `desks_that_add_one_member_at_once_in_two_places_leave_them_one_vote`, which has two desks reissue while the board is stalled, and demands one code.
Naming the request after the slot and its version keeps that, for one more inquiry.

**Why this is not the old notebook.** A note exists only while a command is unfinished, and holds nothing that the roll depends on. Without it, the next run voids a code and hands over a new one.
It is for one set of members, so an unfinished list has no say in a later loss by one of them, which was [bug 166](bug-166-a-list-finished-apart.md).

**Its limits.** A stale note is the harmful case: one desk gives up, another finishes the reissue, and the member comes back to the first with a new loss. That run says THE SAME, and the next one voids.
So a single member's note lapses after an hour. A list's does not, since some of its letters may be sent. A desk can again void a code that another has just sent. It is told that the old code was itself a replacement.

**Test.** `a_second_loss_voids_the_first_replacement_and_an_unfinished_reissue_voids_nothing_more`.
