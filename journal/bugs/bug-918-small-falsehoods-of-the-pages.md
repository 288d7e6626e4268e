# Bug 918: small falsehoods and dead ends of the pages

2027-01-10. In force. Fixed in part.

| what a reader met | now |
|---|---|
| A sender was never told "Your message is published", nor where to read it | They are told both. The page names the organiser and no server, since a server's page could ask for the code, and shows messages only if its operator allows it |
| The public page was up to 50 s late for the opening and for the end of an embargo | It asks 1.5 to 4.5 s after either. If nothing has happened, each wait is half the delay so far. It does not do so at the cutoff, when the nodes are busiest |
| A local ranked question pointed to a file that was not linked | It is linked |
| A region whose local questions were called off gave no crowd | It gives that of its common answers |
| "Download these comments" gave all of them | It says "all" |
| One batch was "dealt into new batches" | The sentence has its condition |
| Before the opening, "Voting" was the current step, and no close was given | No step is, and the close is given |
| Forty line breaks filled a phone's screen | Blank lines are shown as one. The exports are as written |
| The audit page called a damaged archive no record, and hid that a file of one's own spoils a folder | It says both |
| It ignored a receipt that was chosen again, and saved no ranked winners | Mended |
| The checker took "#1" for nobody, and marked a title as called off only at times | Mended |

**Tests.** The first is in `messages.test.ts`, the second in `pace.test.ts`, the third in `meeting.test.ts`, and the last in `policy.test.ts` and `following.test.ts`. The others have none of their own. `round.test.ts` follows the link's new name.

**Not mended.** The audit page announces another register's record under its own vote's title before it fails it, since it judges any record with a bad manifest as a bad copy. It does not number a motion that was put twice. A change of language clears the public page's searches. A Cast just after an abort says "closed" for up to 4 s. At 200% in French the bar takes a third of a phone's screen.

## Later the same day

**A sender can read the messages on their own page.** It takes them from T + 1 servers that agree, as text. It fetches all or none, up to 1,000: a search, or paging until one's own appears, would tell a server which message belongs to the address that also submitted. Beyond that, or if operators withhold them, it still names the organiser.

**A clerk finds a misspelt name.** If nobody matches exactly, a word may differ by one letter, or by two from eight letters on, and a number by none. The screen says that these are only alike. There is still no index. A word with k slips keeps one of k + 1 pieces whole, so the scan looks for those, and only such rows are compared. A phonetic code was passed over, since those are for one language. Its time on millions of rows was not measured.

**A long motion** is set smaller on the projector, in three lines at most.
