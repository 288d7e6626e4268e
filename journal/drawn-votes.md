# Votes drawn from a seed, against a separate count

2027-01-10. In force.

**The problem.** Testers found five ways to a wrong outcome in plain use, and each needed two features together: a move and an electorate, paper and a correction, a chair and totals from the room. Each feature had tests of its own, and the arithmetic has vectors. All five faults lay between the commands, in which files and which state each one reads.

**Options.**

| | what it would find | cost |
|---|---|---|
| Draw tallies, and hold the protocol's functions against a model | none of the five: those functions were right | milliseconds a vote |
| Draw boards in the simulator | only the paper's limit, since it has no folders, desk or chair | under a second a vote |
| Draw votes, and play them with the real commands | all that lies between the commands | 10 to 30 s a vote |

**The choice** is the last. `rig/drawn_votes.py` draws a vote from weights, shares, colleges, up to two majorities, an electorate, proxies, paper, totals from the room, a chair, a series, a correction, a rerun, moves, revocations and two issuers. It counts that vote with fractions, from what each member did.
`rig/drawn_meeting.py` holds it, and compares `finish`, `chair result`, their reports and a recount of `counts.csv`. It also compares how many were entitled and how many were counted, since a lost member seldom turns a drawn outcome.

**Numbers.** CI plays six seeds, chosen to have each feature between them. Seventeen were played once, and agreed. Of those six, three were played on 0.6.0, and each failed: a moved delegate was left out, a CSV lacked the totals, and a recount of a weighted CSV gave the other outcome.

**A wrong guess.** The first draws had a chair close a rerun at once. `propose` rightly refuses that within four minutes of the opening, so a chair's earlier round is now always a corrected one.

**What it does not cover.** Elections, local questions, quorums, the console and the pages. Six votes are few: `DRAWN_SEEDS` plays others.
