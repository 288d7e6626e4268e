# Bug 613: the console left a sheet out under "No problem was found"

2027-01-09. In force.

**Found** by a tester of the console. A workbook's second sheet had 200 members under another heading. The page said "300 members", and did not name that sheet.

**Cause.** The reader does name it. But the page showed only the remarks that begin with "Warning", which also hid a skipped title row.

**Fix.** The card with the number of members shows the check's other remarks, above its button.

**Test.** The case in `tests/cases`, since only a browser shows it.

**Cost.** None.

**Hidden sheets** were still left out with no word, as a later tester noted. They are now named too (`a_hidden_sheet_is_named_as_left_out`), and still not read.
