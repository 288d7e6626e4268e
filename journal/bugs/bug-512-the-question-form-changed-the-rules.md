# Bug 512: the console's form gave a question rules that nobody chose

2027-01-08. In force. Fixed before any release.

Each of these showed only when a saved question was opened again. The review before a proposal stated the wrong rule truthfully, so a careful reader could have caught it.

| what the officer did | what was saved | now |
|---|---|---|
| Raised the seats from 1 to 2 | Members could still choose only one. The same field also limits a ranking | The usual limit is shown as empty, and follows the seats, the kind and the options |
| Retyped the options of a motion with `roles` as No and Yes | No counted as for, and `roles` switched off the check of the titles | Roles are a box that names the two titles, and any edit of the options clears it |
| Saved, with a line break in a candidate's title | Two candidates | Such a question is left to All settings. One that was not touched is saved as it was read |

All regional elections also shared one `candidates.csv`, so the treasurers' file would have replaced the chairs'. That was found by reading. Each upload now has its own name, and belongs to one question.

**Cause.** The form wrote its own defaults into the file, and read them back as the officer's choices.

**Tests.** Five of the first six in `web/test/console/slips.test.ts`.
