# Bug 622: a right code was called mistyped

2027-01-09. In force.

**Found** when the open bugs were listed. A code that was typed with Arabic or Devanagari digits was refused, by the ballot page and by `submit`.

**Cause.** Both relied on NFKD, which folds wide digits and leaves other scripts' alone.

**Fix.** Both read any decimal digit by its value, and so does the checker's field for a voter number. Neither library at hand gives that value. Unicode keeps each script's digits in a row, so it is the place in that row.

**Tests.** `a_code_is_read_with_the_digits_of_any_script`, and a line in `web/test/unit/vectors.test.ts`.

**Cost.** None.
