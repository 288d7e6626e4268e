# Bug 1414: slips in a list that pass

2027-01-10. In force. Fixed in part.

**Found** by a tester of the lists. A constituency that was misspelt by two letters became another. A column `state` is printed as part of the address, and a spreadsheet drops the leading zeros in `credentials.csv`.

**Cause.** Near names were sought only at a distance of one letter.

**Fix.** A name with at most three members may be a slip away for each four letters, up to three. Larger ones keep the distance of one, since "North East" and "South East" are two letters apart.

**Tests.** The case `bug_1414_*`.

**Left.** The column `state`, and the zeros. Neither has a test.
