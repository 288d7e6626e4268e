# Bug 1463: a workbook's address was changed in silence

2027-01-10. In force. Fixed.

**Found** by a tester of the clients. The house number 12/3 was printed as 2027-03-12. With `printed_letters = false`, a postcode in an unclear format lost its zero.

**Cause.** Dates and amounts are read by value in any column, and only the printing of letters asked about unclear formats.

**Fix.** A date, a formatted fraction or an unclear format in the name or the address is refused with its line: by `propose`, the first `invite`, `import` and `add`.

**Cost.** Such a workbook is refused for a vote by email too.

**Tests.** Two cases `bug_1463_*`.
