# Bug 1414: slips in a list that pass

2027-01-10. In force. Open.

**Who found it.** A tester of the lists.

**How it shows.** A constituency that is misspelt by two letters becomes another, and a column `state` is printed as part of the address.

One wrong letter is refused. A spreadsheet also drops the leading zeros in `credentials.csv`.

**Cause.** Near names are sought only at a distance of one letter.

**Left to try.** Refuse near names by a distance that grows with their length.

Expected to fail: `bug_1414_*`.
