# Bug 1308: smaller falsehoods of the members' pages

2027-01-10. In force. Fixed in part.

**Found** by testers of the page and the console.

| how it showed | now |
|---|---|
| A code that was pasted with the mail's words was called a broken link | The page looks for eight groups of four, whose check must pass |
| The checker said of a withdrawn vote that counting would start, and that too few servers had answered | It says only that the vote was called off |
| A rerun called the aborted vote "over", or said nothing on another device (1416) | It says that the vote was called off. A page of a correction asks the agenda for that |
| "You are not listed this time" named no vote | It does |
| A blank Braille cell passed for a message | It does not |

**Tests.** The cases of this number and of 1416. The checker's words, the title and the Braille cell have none.

**Left.** A stored receipt cannot be seen while no server answers. We showed it, and took that back: the receipt of a vote that was called off then passed for its rerun's (1502).
"Other votes" words an earlier vote as messages in a round with no questions, since the wording is one switch for the whole page. At 200% in French the banner takes two fifths of a phone. The first Back after "Change my answers" does nothing.
