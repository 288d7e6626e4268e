# Bug 1321: imports and merges guessed, and codes went to wrong addresses

2027-01-10. In force. Fixed.

**Found** by two testers of the desk. After an export whose mailboxes had slipped by a row, the right export was taken for an old list, and 20 of 20 codes went to other members. A merge dropped "1/2 Mill Road" as a respelling of "12 Mill Road". A move back to Leeds gave the new street in York. A mailbox kept a stray zero. A domain in lower case had everybody mailed again.

**Cause.** A record kept every value that it had ever had, and took any of them, in any spelling, for an old list. Each cell was judged alone.

**Fix.** [One rule for rows](../one-rule-for-rows.md): a three-way merge by field, with exact comparison. `mail.sent` marks a mailbox as parsed, and still knows the marks of earlier releases.

**Cost.** Some rows that were decided in silence now wait for a person. A spreadsheet that drops a postcode's zero makes a change, which the import shows.

**Tests.** Eight cases `bug_1321_*`, `record/tests.rs`, and `guides/desk_faults/rows.rs`.

**Left.** A mistaken import that 0.6.0 made, and then refused to undo, stays on file. `import --list` with the right rows mends it.
