# Bug 618: a candidate's name ran as a formula

2027-01-09. In force.

**Found** by a tester of the returning officer's work. A spreadsheet that parts lines at semicolons showed 4 for the name `Bo;=2+2;Berg` in `counts.csv`.

**Cause.** The export looked only at a cell's start. The mail merge had its own code, which was right.

**Fix.** That code moved to `record/export.rs`, and serves both, for every title and name. Comments keep their form: each is alone on its line, where its quotes hold under any separator,
and the stored lists of hidden comments are hashes of that form.

**Test.** `no_part_of_a_title_can_become_a_formula`.

**Cost.** Such a name shows an apostrophe. A spreadsheet may still show the option `1/2` as a date.
