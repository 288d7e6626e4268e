# What a page says between two votes (bugs 626, 901, 902 and 903)

2027-01-10. In force. It ends [bug 626](bugs/bug-626-a-void-ballot-seemed-to-stand.md).

A page knew the rounds that had opened and those that were approved. Whatever else had happened to a vote or a code, it filled in with a promise.

## A rerun that nobody saw (626, 901)

A receipt looked for news every 1 to 20 minutes, by the size of the roll. An uncast ballot waited 10 to 20 on any roll, and missed a rerun of three minutes among 30 members.

| option | why, or why not |
|---|---|
| Never rest, as in a meeting | T + 1 held connections for each open page, and handshakes are what a member costs |
| Look faster on large rolls | Each look is T + 1 handshakes. The rest is what the servers can bear if the whole roll looks |
| **One rest for every screen, and no rerun that fits into it** | Chosen |

The bound on the load is the same as before, since it already assumed that every member's page is open. `propose` refuses a rerun of a round that had opened unless it lasts twice the longest rest: 4 minutes up to 60,000 members, and 40 from 600,000. The rule says "opened" and not "had receipts", since an uncast ballot is stranded too.
It is the organiser's program that refuses, and it lets the proposal go if the board gives no agreed answer. A meeting's pages never rest, so its calls have no such floor. A tab that is hidden asks nothing, and catches up when it is shown.

## A vote that was called off (902)

The agenda dropped a round that was aborted before it opened, so the page promised its ballot for good. The agenda now has `calledOff`. A round is in it until another of its vote is approved, or one with a later date has opened. The first rule tried went by the order of proposals, which hides an annual vote that is called off after an urgent one was held. So the status now gives a round's date after its end too.
A withdrawal counts only if it leaves the register with nothing, since most are corrections.

A page in a meeting never asks for the agenda, since a whole hall would do so at once. So it never learnt of the end. Polling from 2,000 pages behind one address would spend that address's allowance for reading. The answers that pages already wait for now carry `Parmix-Meeting: over`, and a page believes T + 1 of them. It costs no request, and takes at most 20 s with honest servers. It is a header since a meeting can end before its first vote, when the answer is a 404.

A node's front page called every round that was not in memory "ended". It now asks the board, and says "called off" for an abort, in memory or not. A round whose board no longer runs there is "archived".

## A code that no longer works (903)

The page checked the code only until the first opening. It now checks whenever it reads the agenda and a vote is coming, or its own was aborted. That is one more connection each time. The warning stands above the screen, since a receipt below it may still be good, and "you must vote again" goes.

After a reload, a meeting's page said that the earlier ballot "does not count in it", which was true and read as an alarm. It now asks how that vote ended, as a page that slept does. Outside a meeting that would cost every returning member five connections, so the sentence only says that this vote needs its own ballot.

## The page's size

These fixes took the ballot page from 182,975 to 186,156 bytes, over its limit of 185,000, and to 66.5 KB compressed, over 66. The limits stay.

| second pass | bytes | compressed |
|---|---|---|
| esbuild again, dropping errors' arguments | 184,151 | 66,014 |
| terser | 184,022 | 64,945 |
| **terser, dropping errors' arguments** | 182,893 | 64,479 |

It adds about 6 s to a build of the pages.

## Tests

Eight in `following.test.ts`, one in `agenda.test.ts`, two cases `bug_902_…` on real nodes, and the short rerun and the front page in `guides/reruns.rs`.

| old test | successor |
|---|---|
| `known_issue_626`: a rerun of five minutes on a roll of 2.4 million | Such a rerun is refused (`a_rerun_lasts_twice_…`, `guides/reruns.rs`), and "an open receipt sees a rerun within half of its least length" |
| "a page that missed an abort" waited, after a reload, for "does not count in it" | It waits for the sentence that the earlier vote was called off |
