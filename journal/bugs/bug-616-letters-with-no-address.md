# Bug 616: codes were voided, and the new letters had no address

2027-01-09. In force.

**Found** by a tester of the returning officer's work. There were three causes.

| what showed | cause | now |
|---|---|---|
| `reissue --list` with a column of names wrote letters with no address, or to the list's own | The rows on file were fetched only for a list of one column | A reissue or a move always uses the row on file. If the members' list cannot be read, or lacks a member of the roll, `--out` changes nothing |
| After a spreadsheet saved 0315 as 315, the letter went to "Member 0315" | A missing member got an empty row, in silence | Fetching a row fails if the list has that member in another spelling, and names the line |
| A late member's "Address 1" and "City" were dropped | Cells were filed under any heading, and read back by the members' list's | `add --list` refuses a list that has headings which that list lacks, and lacks some that it has |

Using the row of 315 for 0315 was considered. That row may be a late member's whom another desk added, and the code would then go to the wrong person.

**Tests.** `a_new_letter_has_the_row_on_file_or_no_code_is_voided`, and three cases in `tests/cases`.

**A tester of the fix** gave a member's new address in the list, and the code went to the old one with no word. A cell that differs from the file is now refused, but for the name and the constituency.

**Cost.** A desk without the members' list cannot use `--out` for a reissue or a move. It can still print the code.

**What is left.** A late member of whom this desk has no row gets a letter with only an id, and a warning: that is bug 723. A reminder from a list that has lost its zeros still only warns of those whom it misses.
