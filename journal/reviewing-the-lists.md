# Reviewing the lists

2027-01-08. In force.

**What was tried.** 19 workbooks from openpyxl, most saved again by LibreOffice 7.4 as `.xlsx`, `.xls`, `.ods` and CSV. 36 lists, 35 sets of a motion's options and 10 sets of times, each proposed with 0.3.0 too.
`letter.html` in 20 other forms, and a list in 46, through to the letters.

**What broke.** Bugs [280](bugs/bug-280-against-counted-for.md), [281](bugs/bug-281-a-count-taken-for-a-member.md) and [282](bugs/bug-282-a-workbook-misread.md). An empty `letter.html` gave empty letters and no error, and is now refused.
No test asserted the refusal "gave the letters of round". It is still reachable, when the federation's folder was restored from a backup, and has a test and a mutation again.

**What held.** Titles, separators, encodings, line ends, long numbers, calculated formulas, and the times. Text is decoded by one call. LibreOffice opens `credentials.csv` with whole codes and no formula.
The mutations of roles, constituencies, ids, totals and copied folders were each played, and caught.

**What stays.**

- Hidden and filtered rows count, as in the sheet's CSV file. `calamine` does not report them, so only the number of members shows it.
- An id that a spreadsheet has turned into a date passes, as that date. So does an id with digits of full width beside its plain twin, unless it is last.
- Address lines follow the list's order, and a column `state` that holds "active" is printed. `propose` shows the first address.
- A spreadsheet that opens `credentials.csv` drops leading zeros from ids and postcodes.
- While the federation's folder is from a backup, and until `parmix propose` has run in a round's folder, a copy of that folder's secrets can give the same codes for a second round.

**Not tried.** Excel itself, a workbook with a million rows, and the audit page in a browser.
