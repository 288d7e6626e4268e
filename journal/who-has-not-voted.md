# Who has not voted

2027-01-08. In force.

`parmix issuer look-up --list` asked every server two questions about each member. It did 130 to 460 members a second, so hours for 2.4 million (bug 219). It also showed the servers
the voter numbers of any list, such as that of one branch. Reminders need the answer for everybody, and three liars must not be able to keep a member from being reminded.

| option | for 2.4 million | |
|---|---|---|
| Read the board | every ballot: over a gigabyte, so more than 80 s at 100 Mbit/s | Certified, but it does not say how fresh it is. Not built. |
| A hash of the used slots in each header | 300 KB | A change of format, and work for every block, for a question that is asked a few times in a vote. Not built. |
| T + 1 servers give the same bitmap | 300 KB from each | While ballots arrive, no two need ever agree. Not built. |
| **Each server signs its bitmap, and each slot takes T + 1** | 300 KB from each | The standard of a single look-up, with signatures |

## How it settles

`GET /v1/turnout/{n}` gives 262,144 slots, with their marks for paper. The reader counts the servers that say "has a ballot", "is marked against this stub" and "is unused", for each slot
(`crates/api/src/turnout.rs`).

Counting only each server's latest answer might never end: with three liars silent, six honest servers can split three to three on a ballot that is just arriving, and under load some
ballot always is. So a server's "unused" counts for the whole call. A slot that too few honest servers called unused at first is soon taken at all of them.

Answers from before and after the seal are counted apart. Otherwise three liars and one honest answer from before the close could make an abstainer of somebody who voted at the last moment.
While the vote is open, "has not voted" is as fresh as the slowest honest server that counts itself caught up, as it is for a single look-up.

The register's changes are fetched whole. Each member's answer then comes from the desk's own `Job`, fed from these two in place of the network. So moves, revocations, two issuers and
other spellings of an id have no second set of rules, and a test compares both ways line by line.

## What it costs

A node reads a stretch from its index of members. It reads one at a time, rests nine times as long, and shares each reading among all who asked before it began. So a flood takes a tenth of a core.

For 2.4 million members, the command took 10.6, 11.2 and 11.5 s, 31 to 35 s of CPU and 538 MiB, on 8 cores of an AMD EPYC (`bench/long_list.py run --look-up-all`). The four nodes were on the same host,
and held 40 ballots, which it found exactly. The answers have the same size at any turnout.

The time is now all the issuer's own. Over a third is BLAKE3, for the pages of `roll.map` and for pseudonyms that only a late member needs. A short cut for members without changes
would save much of that, but it would be the second set of rules. The list and the answers are held in memory, so a list of 52 million must be asked in parts.
