# Bug 653: adding a revoked member again erased their row

2027-01-09. In force.

**How it showed.** A tester of the console added a member again, with the one field that the form requires. Their name and both addresses were then empty, and the new code's letter had nowhere to go.

**Cause.** The form sends every field, and the library filed the empty ones over the list's cells.

**Fix.** An addition in the console files only the cells that are filled in. *Change the address*, whose form begins with the row, still empties a cell.

**What is left.** A row that 0.4.0 has erased stays so until a clerk changes the address: it looks like one that was emptied on purpose.

**Test.** The case `bug_653_*` in `tests/cases`.
