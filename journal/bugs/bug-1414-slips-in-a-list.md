# Bug 1414: slips in a list that pass

2027-01-10. In force. Fixed in part.

**Found** by a tester of the lists. A constituency that was misspelt by two letters became another. A column `state` that held "active" was printed as part of the address, and a spreadsheet drops the leading zeros in `credentials.csv`.

**Cause.** Near names were sought only at a distance of one letter.

**Fix.** A name with at most three members may be a slip away for each four letters, up to three. Larger ones keep the distance of one, since "North East" and "South East" are two letters apart.

A column `state` was taken for a line of the address in any list that had one. It now is only between two other lines, as in `city,state,zip`. Elsewhere the first proposal is refused until `address_columns` says which columns are meant.
We did not judge it by its cells, which would need the words for a standing in every language. Nor did we leave it out, which would strip true addresses in silence. A vote that is already proposed keeps its address.

**Cost.** A list whose address ends in its state needs `address_columns`. A standing that lies between two lines of an address is still printed, as `propose` shows.

**Tests.** The cases `tests/cases/lists/bug_1414_*`. Each fails without its fix.

**Left.** The zeros. The file has them, and a spreadsheet drops them on opening it, even in quotes, since CSV has no types. The two ways round that, `="01970"` and a leading apostrophe, would be printed as they are by a mail merge, for which the file is made. A workbook beside it would be a new feature, and holds only a million rows. Expected to fail: `tests/known-issues/bug_1414_*`.
