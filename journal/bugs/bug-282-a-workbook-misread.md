# Bug 282: a workbook gave other letters than its CSV file

2027-01-08. In force. Fixed.

| the workbook | what happened | now |
|---|---|---|
| The postcode 2134 with the format `00000` | The letter had 2134, and the CSV file's had 02134 | Formats of zeros and fixed text are applied |
| Formulas that a script wrote, with no value yet | An address lost its street, and a member whose whole row was formulas was dropped | Refused |
| More members on a sheet with no heading, or another one | Dropped in silence | The sheet is named |
| A merged address, or `#N/A` | A letter with nowhere to go | `propose` names its line |
| Six members, and a stray cell in CR1000000 | 5.6 s for `.xlsx`; 8.3 s and 5.9 GB for `.ods` | Under 0.1 s and 20 MB for `.xlsx` |

**Cause.** The reader asked `calamine` for a sheet's values as one dense range, which has no formats and no formulas, and allows 100 million cells.

**Fix.** It streams the cells, with their styles, within 512 columns and 1 GiB. The library offers that only for `.xlsx`, so `.xls`, `.xlsb` and `.ods` are refused, with the advice to save them as `.xlsx`.
Keeping them would have kept the wrong postcode for them, and an `.ods` file is unpacked whole as it is opened.

**Test.** `a_workbook_gives_what_it_shows_or_says_what_it_cannot_give` in `cli/tests/organiser/lists.rs`.
