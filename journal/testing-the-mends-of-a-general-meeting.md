# A second test: a general meeting's mends, the page on a large roll, and operators' changes

2027-01-10. In force. The tester was a model that had written none of it. It ran real nodes, the commands, the console, and the pages in Chromium and Firefox, with the dev build on three cores of a host whose load was over 100.
Each play ran once, unless a row says otherwise, and each count was made apart from parmix. **No ballot was lost, and no count was wrong.** The tester mended 1151 and 1152, so those mends have had no independent test.

## Faults

| bug | what happened | now |
|---|---|---|
| 1152 | The guide said to put up new pages after a correction, and for each vote. But `invite` kept those of the register's first round. On a roll of over 2,000, every member then filled in the dead round's ballot, and began again at the review. It showed when a page that was meant to be new had the old title | `invite` makes the correction's pages on such a roll, once that round has its key. A small roll's pages keep their hashes. **A later vote still has no pages of its own, so it costs T + 2 connections a member.** The guide now says so |
| 1151 | A merge put an address in doubt, and the member's letter left its folder from `--out`. Their old code was void. The letter did not come back once an import had settled the row, and nothing named them | The desk names the member, and says to send the code again. To bring the letter back, `to-post.json` would have to say which code each folder had |
| 1150 | While a correction waits, the console's form for a withdrawal lists the draft's elections. One that the correction renames or drops cannot be chosen. One that it adds is refused as "question 2", a number that the form does not show | [Mended later](bugs/bug-1220-small-mends-before-0-6-0.md). It never acted on the wrong election |

Smaller ones, left as they are:

- `take-over` does not make waiting letters again. A code that the other copy voided stays in a folder until this desk next changes a member of it.
- A node with half the blocks of a round of 0.3.0, and no peer, still said `verified` after 13 s of being asked, and `partial` 25 s later. It gave no result, and was ready throughout. 0.5.0 does the same.
- A member who voted in an aborted round on another device reads that an earlier vote "is over", and not that it was called off.

## The chair's close

A vote with weights was approved before its opening, and had ballots in advance. Members went on casting until the last second of the notice. All 26 had receipts in each play, and the weighted count was the tester's. No node logged "opens late".

| around the close | round trip between nodes | the cutoff moved by | from the chair's cutoff to a verified result |
|---|---|---|---|
| one server of four dead throughout | none; 200 ms | 0 | 0.3 s; 4.8 s |
| three of nine killed a second before it, and started a second before the cutoff | none; 200 ms | 0 | 0.8 s; 6.1 s |
| one away when the chair closes, and back 2 s before the close | 200 ms | 0 | 4.2 s |
| one restarted just before the chair's command | 200 ms | 0 | 3.5 s |
| all restarted in turn during the notice | 200 ms | 0 | 4.2 s |
| three nodes of five down for 78 s across the opening | 200 ms | 0 | 3.8 s |
| all down from 3 s before the close until 5 s after the cutoff | none | 18 s, as an outage should | 18 s |

This kernel has no netem, so the delay came from a relay that each node was given as `[peers.N]`.

## The other mends of a general meeting

| tried | verdict |
|---|---|
| "in each college" with constituencies in none: six ways to write it, and a series | Each is refused, with their names. With all in colleges, both majorities were the tester's |
| The report, with two added members and four reissued, of weights 1, 2, 3 and 11 | It gives each bloc's votes rightly |
| 300 delegates of 24,000. The issuer votes with 80 new codes, made during the vote or before its proposal, beside one victim | Both abort unopened, and `status` says that 49 are lacking. With 8 new codes among 68 ballots it counts |
| 52 own ballots and 10 by proxy, where 58 are needed; then 61 and 10 | `status` says that 6 are lacking, and it aborts. The second counts. `look-up` names both sides |
| A rerun whose chair could close after 70 s, 3 minutes or 5 | The first two are refused. So is a close before the hour |
| A folder from `--out`, then a reissue by command and by console, a move, a revocation, an addition, an import, `resume` and `invite`; a reissue, a revocation and a move with two issuers | Void codes left the table and the printed letters. Each code that stayed voted, but for a member who was marked for paper |
| An import that settles a conflict with a third value | It shows both values that go |

## The ballot page on a roll of 2,500

The first T servers that a page asked were the liars: three of nine in Chromium, and one of four in Firefox.

| tried | verdict |
|---|---|
| A candidate withdraws. Liars replay a true answer from before, or give it with no assurances, no signers, no path, or fresh signatures over an emptied list | The review names the withdrawal each time |
| The round is aborted, and liars replay its look-up and opening | "Called off", and no Cast |
| It is aborted after the review, and a liar holds the ballot (one of four, both browsers) | Never "cast". "Called off" within 4 s. Firefox first said "closed", which is bug 918 |
| A member who had voted opens the old page in a fresh browser, also with liars who replay the receipt | The correction comes 1 to 6 s after the review, and their new ballot counts |
| A correction replaces a round before its opening, and a liar calls the old one open (one of four, Chromium) | The page waits for the correction, and sends nothing to the old round |
| Pages wait through the opening. Their first server is killed (Chromium) or paused (Firefox) | The ballot shows within a second, the review takes at most 1.7 s, and Cast 0.4 s |
| The server falls silent at the review, and Cast comes 2 to 36 s later | Confirmed within 0.4 s. Once the presence has moved, the ballot goes straight there |

## Operators

| tried | verdict |
|---|---|
| Withdrawals by console and command, while a correction that reorders the elections waits | The result has each in the right election. See 1150 |
| `/metrics` of a server and a witness beside 0.5.0, with two live rounds and after a result | The same names, types and labels, and three new families |
| A round of 0.3.0: four nodes of five with half the blocks; a lost roll, blob or block file; a flipped bit; five kills while starting | Each node mended itself within 21 s, and a record fetched through it verified |

## Not tried

Load, TLS and a slow device for the page. An outage for the chair's close that outlasts `auto_extend`. The chair's close from the console. Weights by shares. A full disk, or a round of 0.3.0 large enough that a kill surely falls in mid-fetch. Over 1,000 messages.
