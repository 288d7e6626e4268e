# Bug 744: a mailing missed members whose rows had left the list, and exited with 0

2027-01-09. In force.

**How it showed.** A review had noted it. The warning gave only a count.

**Cause.** The run counted the rows that it met, and not their slots.

**Fix.** Each slot that holds a code and met no row is listed by its voter number, and the run exits with 3. The ids cannot be given, since the map has only their hashes.

**Cost.** A byte of memory for each slot. `--json` has `without_row`.

**Tests.** The case `bug_744_*`.
