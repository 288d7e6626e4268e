# Bug 276: a page that was left open kept an old answer for ever

2027-01-08. In force. Fixed, before any release.

**How it showed.** A ballot page was opened during a vote and left. The vote ended, and all four nodes removed the round. The page still said "Not cast yet", "You can still try to cast your ballot" and
"One server says that your code has not been used". Its member could have voted on another device meanwhile. That is [bug 202](bug-202-you-can-still-vote.md), for a page that had once had an answer.

**The cause.** An answer was only ever replaced by another. The page did ask again after the cutoff, but a look-up that nobody answers never ends.

**The fix.** Past the cutoff, the page forgets what it knew once a look-up has lasted 5 s. It then says that too few servers have answered. Forgetting at the cutoff itself would have shown that to every idle page
of a healthy round, for the 10 to 20 s before it asks.

**Two more sentences of the kind.**

- "Come back once it has opened" stayed on the screen of a member who had pressed Cast too early, after the page had the proof of the opening. It now says that voting has opened.
- After a removal, the ballot page and the audit page said "No server can be reached", and blamed the connection, while every server was answering. They now name both causes.

**Tests.** Three of those in `web/test/browser/knowledge.test.ts` go on to these cases.
