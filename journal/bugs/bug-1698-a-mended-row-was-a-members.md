# Bug 1698: a late row was mended into a member's, with no word

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. A slip in a late row hid that its person had a vote. The mended list was run again, and both codes went to her. 0.6.0 did the same.

**Cause.** Only a new addition was compared with the rows on file.

**Fix.** One function finds a late member's row that newly looks like another member's. `add --list` refuses it. `amend` and `import` first did too, which was [bug 1729](bug-1729-a-late-members-move-was-dropped.md), and now make it a conflict.

**Cost.** Amending a late member now reads the whole store once.

**Tests.** The case `bug_1698_*`.
