# Bug 645: four faults of the audit page and the public page

2027-01-09. In force.

A tester of the results found them all.

| what showed | the cause | the fix |
|---|---|---|
| The audit page kept the first vote's languages and contact | it never took those of the chosen round | it does. Of a saved record it takes only the languages, since anyone could have written its contact |
| The note "verified" vanished when the winners came | a draft that was thrown away had taken the note's element | the section is drawn once, round its two live parts |
| *Show more* skipped comments after some were hidden | an offset outlived its list | `/v1/comments` gives an `edition`, and the page reads from the start when that changes |
| A search missed "Dvořák", and combining accents | a table of letters, and no normalisation | both sides are decomposed, and lose their accents |

**The tests.** `tests/cases/pages/bug_645_*`, and `a_search_finds_any_accent_however_it_was_typed`.

**The cost.** A search normalises each comment that is not ASCII, which we have not timed. A word that is typed with accents now also finds one without.
