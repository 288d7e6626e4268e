# Bug 627: a member who was early for the next vote read "Voting is over"

2027-01-09. In force.

A tester of the members' pages opened a link after one vote had ended, and before its rerun or a later vote opened. The page said "Voting is over", or showed the old vote's green bar, and nothing of the vote to come.
Between two votes of a meeting it said "No ballot was cast with this link", and named no vote.

**The cause.** The page follows openings, and no opening tells of a round that is only approved. It read the list of rounds once, and only if none had ever opened.

**The fix.** Whenever its round has closed, or none has opened, the page reads [the agenda](../one-rule-for-which-vote-is-meant.md). One notice, above the title of each last screen, names the votes to come and their dates, or says to stay for a meeting's next.
The bar names the vote that it speaks of. A page whose register has a successor says that it will show nothing new.

The first wait between two readings was 20 s. A page that loaded a moment before the approval then still said nothing 15 s later. The waits now triple from 4 s, which is sooner at first and no more requests in all.

**The tests.** `web/test/unit/agenda.test.ts` has the waits, "a receipt gives way to its vote's abort" in `web/test/browser/following.test.ts` the notice, and `tests/cases/pages/bug_627_*` run on real nodes.

**The cost.** A page in view after the close makes T + 1 more requests, six times in its first ten minutes and then every ten to fifteen. It makes none while its round is open. Pages that sit through a meeting make none either, since a hall would make them all at once.
