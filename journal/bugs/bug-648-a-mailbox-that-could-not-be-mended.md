# Bug 648: a late member's wrong mailbox could not be emptied or mended by command

2027-01-09. In force. Its guards are replaced by [the design for bug 725](bug-725-an-old-list-brought-a-mailbox-back.md).

**How it showed.** A tester of the mail followed the guide: mend the row with `issuer add --list`, reissue, and mail. With the cell emptied, the command exited with 0, and the new code went to the wrong mailbox too.
If a clerk had added the member, the command said "on the roll already", and filed nothing. It failed in the same way once the code had been reissued.

**Cause.** Empty cells were skipped. And a row was filed only if this very request held the member's present code.

**Fix.** `issuer/filing.rs` files the row of any late member who holds a slot in the constituency that the row names. If that changes something, the command says so and exits with 0.
An empty cell empties what an earlier row or the console had filed.

Three things had to stay true, and shaped the rule:

- Officers add lines to one list and run it again. So a cell that the last row had too, an empty one included, undoes no later change. Files of 0.4.0 have no note of empty cells, so there the whole row is compared.
  The command cannot tell such a repeat from a wish to change back, and so warns of each cell that stays otherwise than the row has it.
- A member who is added again [keeps their row](bug-653-adding-again-erased-a-row.md).
- A late row with the id of someone who was on the list from the start is still refused. It is more likely another person's with a slip, and filing it would send them that member's code.

**Our first version was worse than the bug in three ways,** which a tester of the fix found:

| what it did | now |
|---|---|
| An old list that was run again after a reissue brought the wrong mailbox back, with the new code | After a reissue, a row is filed only under a new `--request` |
| A newcomer with a late member's number took over their row, and was mailed their code. Numbers collide most among late members | A row that changes the name and more at once is refused, also on a repeat. So is any under `--other-person` |
| Adding a revoked late member again with empty cells erased their row | A new addition never empties a cell |

**What is left.** Only the last row is remembered, so without a reissue an older list still brings its cells back, as in 0.4.0. Remembering all would change `amendments.json`. A list with no column `name` has no guard against a newcomer.

**Cost.** One more look-up for each row that is refused. `--json` has a new state, `mended`.

**Tests.** Three unit tests in `issuer/amendments.rs`, and the cases `bug_648_*` in `tests/cases`.

## The repair's own regression

The last tester interrupted an addition that reused a revoked member's id. Its repeat was then taken for another person's row, and the code went to the revoked member. The guard now applies to a repeat only if a row was filed. If the revoked member was a late one too, it still refuses, with its warning.
That tester also found a second way to bug 725, and [bug 729](bug-729-a-newcomer-with-only-a-name.md). This is the third patch on one guess. The design is wrong: a row must be stored with its slot and its request, which changes `amendments.json`.
