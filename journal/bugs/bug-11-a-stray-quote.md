# Bug 11: a stray quote dropped members

2027-01-06. In force. Fixed.

**How it showed.** A list of 1,000 rows gave a roll of 980. A list in Latin-1 passed `propose`, and failed in `invite`. Found by a reviewer of the
commands.

**Cause.** The CSV reader takes an unclosed quote to run to the next one, and accepts any bytes.

**Fix.** Every CSV file is refused if a cell opens a quote and does not close it at the cell's end. That covers candidates and hidden comments too. A
list must be UTF-8, and an id must have one line.

A tester of this fix dropped 20 members with two quotes that make a valid cell. Such a cell is now refused if each of its lines would be a whole row, with an id of the same kind. That is a guess, so an odd address may have to lose a comma.

**Test.** `a_list_that_would_give_someone_two_votes_or_none_is_refused` in `cli/tests/organiser.rs`. It fails without the fix, and the case that first
showed the bug now passes.

**Cost.** A list that is not UTF-8 is refused, also where no letters are printed.
