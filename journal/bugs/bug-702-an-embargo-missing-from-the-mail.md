# Bug 702: the mail did not say when an embargoed result is due

2027-01-09. In force.

**How it showed.** A tester of the clients compared the mail with the printed letter.

**Cause.** The usual template used neither `due` nor `latest`.

**Fix.** It prints both. A folder's own `mail.txt` stays as it is.

**Test.** The case `bug_702_*` in `tests/cases`.
