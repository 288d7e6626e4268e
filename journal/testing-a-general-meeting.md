# An independent test of a general meeting

2027-01-10. In force. The tester was a model that had written none of it, and had read only `README.md` and `docs/` until the runs were over. It then mended what it had found, so the mends have had no independent test here.

## What was held

Five nodes shared three cores of a busy host, with the dev build. The pages and the console ran in Chromium. Each count was made apart from parmix.

| roll | what | checked by | the count |
|---|---|---|---|
| 40 | a vote in advance that the chair closed: three weights, two card votes, a double majority, an election, 10 proxies, a correction, 12 changes at the desk, a server killed | both verifiers, the audit page | equal |
| 2,500 | the same through the console, from Excel's CSV: an abort, a rerun with proxies, 603 ballots, the projector | the console, the audit page | equal |
| 300 | a meeting with shares of 60% and 40%, and 20 proxies | `chair result` | equal |
| 240,000 | three motions of 300 delegates, with a holder who is no delegate, and a server killed | both verifiers | equal |
| 40 | nine messages, withheld and then shown | `finish`, the sender's page | all nine, as text |

| | roll of 300 | 300 of 240,000 |
|---|---|---|
| least ballots, in all and by bloc | 169; 57, 113 | the same |
| `chair call` | 0.1 s, and open at once | the same |
| about 245 ballots by `parmix submit` | 3.5 s | 3.5 to 4.2 s |
| from the close to a verified result, with a period of 5 s | about 5 s | about 5 s, also with a server dead |
| a vote's record | 0.3 MB | 7.8 MB, nearly all of it the roll |

## Verdicts

| part | as it was built | now |
|---|---|---|
| 1. Weights and double majorities | The sums were right, but one way to write a rule gave **another rule** (1), and the report understated what an issuer could have done (4) | fit, once 1 and 4 are tried again |
| 2. A vote's own electorate | Right and as quick as a small roll. It **lacked one guard** of such a roll (3), and took lists whose vote had to fail (5, 6) | fit, once 3 is tried again |
| 3. In advance and in the hall | **Not fit:** both closes by a chair gave their result a minute late, and with one more consent the second would have been undone (2) | fit, once 2 is tried again |
| 4. Proxies | Nobody counted twice. What the desk and the holder are told was poor (7, 8) | fit, with the limits below |
| 5. Messages and search | As promised. "Katherine Thomson" finds Catherine Thompson. "Kathryn Tomson" does not | fit. More than 1,000 messages were not tried |

## Faults, all mended

| | what happened | cause, and the mend |
|---|---|---|
| 1 | With Savers and the Trust in a college, and Borrowers in none, "in each college" needed only the first. The guide's own society is so divided | It meant the colleges that happened to exist. It is now refused unless every constituency has one. To count each of the others as a college would give a card vote a veto |
| 2 | At `chair close`, one server of four, and in the second run two, consented to a cutoff an hour later. The seal waited a minute for more. In the simulation all did, and the close was undone | A server that saw the round shut for a few milliseconds compared its whole window with the *chair's* cutoff, and took the difference for lateness. On real links most servers would see that. A round whose chair can still close it now gets no such consent. The simulation had a chair only in a series |
| 3 | On a roll of 300 an issuer may replace 30 codes. For 300 delegates of 240,000 it was 24,000, so it could vote for all but one, and read that one. This follows from the limits that `propose` showed, and was then played on the state machine | Only the electorate's share of the allowance now counts towards a crowd ([6.3](../docs/spec-rule-books.md#63-a-rounds-own-electorate)). To refuse the further ballots would have turned honest delegates away, and the register cannot refuse the changes, which are for all its votes |
| 4 | A motion was lost by 3 votes, which one added member of weight 11 had turned. The report gave "4 submissions with a new code" to compare with that margin, and left out one by proxy for an added member | It now gives their votes, by bloc, and counts that proxy. `propose` warns if a card vote has more late places than members |
| 5 | An electorate of 299 late members and one other was taken, and needed 105 ballots that no late member can give | The least crowd is now set from those who can be part of it |
| 6 | A majority was taken in a college that had no elector | Refused |
| 7 | `status` counted ballots by proxy towards the least turnout, so it could be silent about an abort. This was found by reading | It leaves them out |
| 8 | Nothing at the desk showed who held a proxy. The warning of a revoked holder named nobody, and came twice | `look-up` says both sides, and the warning names the givers |
| 9 | A rerun's chair could close it after one minute, where open pages need four | The rule now holds for `chair_closes_from` |

## What held

- **Counting twice.** A holder after the member and the reverse, both at once, a move or a revocation on either side of a ballot, a replaced code, a moved holder, a stranger, and a rerun.
- **Lists.** A proxy given twice, to oneself, in a chain, beyond the limit, to a stranger or from outside the electorate is refused by its line. So is an id that has lost its zeros. Of 29 respellings of a list, 24 gave the same proxies, and 5 were refused with their cause.
- **Singling out.** The chair cannot close before the hour. Electorates of three, a bloc of one and a bloc whose members all gave proxies are refused, unless `fewest_ballots` is set, which the bodies are shown. A clerk's screens show no code and no answer.
  The desk can move a member into an open constituency, whose page then says NOT secret before they cast. Two votes whose electorates differ by one give that member away only if all the others vote alike twice.
- **The two tests that the plan asks for** exist. `web/test/console/general-meeting.test.ts` compares both outcomes with its own count, and kills a server. Its vote opens as it is approved, so it could not meet fault 2.
  The property test has aborts, corrections, electorates, proxies and changes to the roll, and no weights or chair. A second one checks that each input is in one bloc's track.

## Left as it is

- If a giver is revoked, the holder's page says that their own code was. The ballot page has 300 bytes left under its limit, so that waits.
- A holder who is moved loses their proxies, and the desk does not say so at that moment. The console's look-up does not show proxies.
- A chair cannot see that a bloc is short before closing. On a roll of over 2,000, the servers miss a delegate's page only from the review on.
- A card vote has 10 late places by default. Fewer for an open constituency would make a later vote without that table differ from its register.

## The lab and the checker

A workload can now have electors, proxies and a chair's close. CI plays `small-delegates`, which has the first two. A chair's close must land within its window, which a crowded host cannot promise, so
`delegates-and-liars` and `outage-at-a-chairs-close` are among `checker/play meetings`. Each held every promise in one run of 800 voters, on three crowded cores.
