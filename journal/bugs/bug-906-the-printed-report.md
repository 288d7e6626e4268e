# Bug 906: the printed report lost columns, and the terminal overstated the crowd

2027-01-10. In force. Fixed.

**Columns.** The table by constituency had a column for each of up to six options, whatever their titles. With long German words Chromium shrank every page to two thirds, and cut off the rest.

Letting every word break would fit anything, but a table then breaks short headings too, since it shares out its width between the narrowest and the widest layout. So there are two rules. Options get columns only if their longest words and the round's largest figure add up to 60 characters. Otherwise each row lists them, as it did for seven or more. And the cells that hold people's text may break anywhere, in every table, so no title or name can push a figure off the paper.

**Paper.** `result --add` warned that a few paper ballots are not secret, and `report --add` did not. The command now prints the same sentence, and the report has a box. `finish` and the console make the same report.

**The crowd.** The terminal rounded to the nearest, and the report and the page down. One function now rounds down for the terminal and the report.

**Also.** After an extension the report gives the new close.

**Tests.** `options_have_columns_only_if_…`, `a_crowd_is_rounded_down`, `whoever_adds_a_few_paper_ballots_…`, and `report.test.ts`, which lays out a report at the width of A4 in Chromium.
