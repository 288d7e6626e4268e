# Bug 607: a workbook lost its zeros and fixed text

2027-01-09. In force.

**Found** by a tester of the returning officer's work. Under `[$-409]"M"0000` the member M0315 was on the roll as 315, was added again as M0315, and voted twice. Postcodes lost their zeros.

**Cause.** The reader knew five signs of a number format. At any other it used the bare number, in silence.

**Fix.** `table/number_format.rs` reads the whole grammar: sections, conditions, colours, languages, padding, the three places for digits, `General` and `@`. An amount stays its plain value.
Anything else marks its column as unclear, and `Table::position` refuses such a column to whoever asks for it. So an odd format in a column of dues stops nothing.

**A library was tried first.** `ssfmt` 0.1.2 was the one that a search found. It is wrong without an error on formats that ids do have: 315 under `"M"General` gives "M", under `00"/"0000` it gives "315/1", and `"M"@` loses its M.

**Stored rolls.** A roll that 0.4.0 made from such a workbook has the bare numbers, and its list must go on naming those members for letters and mail. So once a folder has a roll,
the first id in each format decides how that format is read. Only a new roll ignores this. On the old roll, adding M0315 is refused as [an unusual id](bug-608-an-id-with-punctuation.md).
That refusal first asked only whether the id was right, which it is. It now names the member 315.

**Tests.** Those in `number_format.rs`, two with whole workbooks in `issuer/members/tests.rs`, and the case in `tests/cases`. No spreadsheet program was at hand to compare with.

A tester of the fix then got round it by adding a true M0400 first, after which the shape was usual. So a number with and without letters are now namesakes, whatever the shapes.

**Cost.** A format such as `"M"#,##0` is refused in a column that is used. In any other column it reaches the mail merge as a plain number.

`##/####` and `0,000` were at first taken for amounts, and read as the plain number. They are now refused: a slash is a fraction only with the places `?`, and a comma between zeros hides no padding.
