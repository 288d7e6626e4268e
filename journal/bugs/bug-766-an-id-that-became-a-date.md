# Bug 766: an id that had become a date went on the roll

2027-01-09. In force.

**Found** by a tester of the clients. A spreadsheet made a date of `1-23`. The member voted as `2027-01-23`, was added as `1-23`, and voted again.

**Cause.** A workbook's date was written out whatever its column.

**Fix.** A date in the key's column is refused with its line, unless an existing roll has it.

**Tests.** The tester's case, in `tests/cases`.

**Cost.** Dates that are meant as ids or as options must be typed as text.
