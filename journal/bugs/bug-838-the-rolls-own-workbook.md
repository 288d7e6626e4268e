# Bug 838: a desk found nobody in the workbook that made an old roll

2027-01-09. In force.

**Found** by a tester of the upgrade. 0.4.0 had read `M0315` as 315. Afterwards `look-up --list members.xlsx` called every member a stranger.

**Cause.** Bug 765's fix keeps a format's letters in a desk's list, which may name strangers. It did so for the members' own file too.

**Fix.** That file is read as `invite` and `mail` read it.

**Test.** The case in `tests/cases`. It imitates the old roll, since the tests build only 0.3.0. The tester's script passes with the real 0.4.0.
