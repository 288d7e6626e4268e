# Reviewing the early seal and the lone batch

2027-01-08. In force.

A review of [the early seal](the-early-seal.md) and [one phase for one batch](one-phase-for-one-batch.md), from the specification and on real processes. It found [one wrong answer](bugs/bug-367-a-report-with-no-victim.md), in the anonymity report.

## What the worst sender loses

[bench/early_anonymity.py](../bench/early_anonymity.py) shares no code with the product. It plays both coins and phase one, with two fifths of the inputs known: first, last, and three splits between.
The attacker also chooses how many inputs are early, as it could by delaying others. Beside every tenth, the script takes the first share at which each layout appears, where the crowds are thinnest.
The turnout is 100%, 67%, 23% or 5% of the roll, which moves the batches of phase two. Each figure is the worst of all those, in bits, on nine servers. [All rows](../bench/results/early-anonymity.csv).

| inputs | points a ballot | work is kept from | known first | known last | split |
|---|---|---|---|---|---|
| 200,000 | 1 or 5 | 52% early | 0.0012 | 0.0013 | 0.0010 |
| 2.4 million | 1 | 43 to 50% | 0.0025 | 0.0022 | 0.0011 |
| 2.4 million | 5 | 43 to 66% | 0.0026 | 0.0027 | 0.0015 |
| 12 million | 1 | 50 to 66% | 0.0006 | 0.0019 | 0.0006 |
| 12 million | 5 | 57 to 63% | 0.0010 | **0.0047** | 0.0015 |

With 25 servers the worst was 0.0060, and with 52 million inputs 0.0059. A batch with h hidden senders loses about (B − 1) / (2h·ln 2) bits, and h = 100·(B + 60) keeps that mean under 0.0073 for any B.
So taking B from 1.5·E costs no anonymity: both rules of the real seal use the B that was fixed. It costs kept work, since up to two thirds of the inputs must then be early.
The margin in known inputs is thin, as intended: with half of 12 million known, the loss was 0.08 bit.

The script and the second verifier agreed on the plan and the verdict in 100,000 random rounds. At 200,000 inputs and 40% known, the report gave 0.0004 to 0.0007 bit, which is the size of one draw.
The report is one draw, and not a bound. Its figures for each batch are those of the order that is worst for a sender.

## On real processes

Each round had four to nine servers, on four cores of an overloaded host, so none of this is a measurement. All ended rightly, with no honest server blamed. All but the largest were played again once work followed speed.

| in the early work | what followed |
|---|---|
| a restored disk and an old one; a clone of a whole folder | kept, with one shuffle for each slot |
| `tag` and `false-attest`; `false-accuse`; `replace` | kept, and each liar blamed |
| `withhold` and `identity`; `false-loss` | kept, with no remix |
| `equivocate` and `clutter`, and two thirds of the inputs late | dropped, and the blame stayed |
| `withhold`, with the early seal a second before the cutoff; two of them on slow links, with most inputs late | kept; dropped |
| `ration`, and then two lost disks before the cutoff, or one during decryption | a remix of each track that lost a blob |
| `equivocate`, `withhold` and `drop`, on nine servers | kept |
| a kill, with 90,000 inputs and the default batches | kept |
| 32 early, 32 late and 32 decrypted batches, and a lost disk | kept |
| a blackout, an extension, strict secrecy and an embargo | kept, and no share before the release or for a batch of phase one |
| an abort, by request or for too few inputs | nothing decrypted |
| constituencies, with and without results of their own | published |

A lone batch was published past two `identity` liars. `attacks::early` and `web/test/browser/early.test.ts` keep the cases that had no test on real processes.
Dropped blobs leave every disk at the seal, even that of a server which slept through it. After an abort by request they stay, like those of any aborted mix; a first draft of the test expected otherwise.

The lab's judge lacked the rule that work is dropped when the turnout outgrows phase two, and would have failed a right round. It has the rule now, and the product's copy has a test and a mutation.
The eight new mutations were built into one copy, each behind a switch. Each one failed the test that its patch names.

## Not tried, or only read

- Two clones that run at once, and any round of more than 90,000 inputs.
- Receipts at p99 beside early work. A job at nice 19 takes the lock of the rows for each page that it reads, and intake needs that lock to append. That could explain the one slow run in [the early seal](the-early-seal.md).
- An auditor who starts after work was dropped asks for its blobs until it has read up to the seal. `parmix verify --follow` has no time limit, but the library's default patience of a minute could run out first on a long board.
