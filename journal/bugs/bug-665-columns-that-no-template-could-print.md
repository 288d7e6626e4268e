# Bug 665: a template could not print some columns

2027-01-09. In force.

**How it showed.** Testers of the mail and of the office tried "First Name" and "Title". The second greeted members with the vote's title.

**Cause.** A Jinja name cannot hold a space, and the vote's values hide a column of the same name.

**Fix.** Words are joined with `_`, and `cells` has every column. `title` stays the vote's, as existing templates expect, and a mailing warns if a template of the user's may mean the column.

**Cost.** None.

**Tests.** The cases `bug_665_*`.
