# A short manual: the pages on trust, the map and the changelog

2027-01-10. In force.

## The problem

`docs/` had 107,000 words, and was to have 60,000. The eight pages on security, promises, known issues, rehearsals, the code and its words had 36,800 of them.
The promises stood three times, in `security.md`, `promises.md` and `promise-list.md`, and the ways to lose a ballot stood in four pages. Each mended bug had added a row to a table of attacks, a sentence to the map and a line to the changelog, and nobody had taken one out.

## What was done

| page | words before | after | what went |
|---|---|---|---|
| `promises.md` with `promise-list.md` | 8,955 | 4,050 | each promise's source and the way to observe it; the table from promises to the checker's files; old verdicts, which [their entry](checking-0-5-0.md) has |
| `security.md` with `side-channels.md` | 12,195 | 2,900 | its own list of promises, and all but nine of the rows on attacks |
| `rehearsal.md` | 6,783 | 3,400 | how each fault and lie is carried out, the options that `--help` gives, and the experiments, which `bench/waits.py` lists |
| `known-issues.md` | 3,484 | 1,100 | limits by design, now in the guides and `security.md`; figures and [loose ends](loose-ends-of-0-6-0.md) |
| `architecture.md` | 2,417 | 1,300 | a sentence for each module. It gained three sections that answer a newcomer's questions |
| `glossary.md` | 2,948 | 1,050 | words that only one page uses |
| `CHANGELOG.md` | 11,596 | 2,200 | the lists of additions and fixes, steps that a later release undid, and all before 0.4.0 |

## Options

- **The attacks.** The tables had about 170 rows and 6,000 words. Moving them here would have met the count and helped nobody, since a row only repeated its test's name and a rule of the specification.
  We kept the attacks that a cryptographer or an auditor would ask about first. The cost is that no page now leads from a rare attack to its test: search the tests' names, or read `git show 44c34d58:docs/security.md`.
  Rows that held a limit, and not a defence, became sentences.
- **The promises.** We could have kept only the nine main ones, in a fifth of the space. But cases and checks cite the ids, and a shorter list would promise less. So all 111 keep their ids and their conditions, in fewer words.
  The nine numbers stay as a key, because the judges print them.
- **Rehearsals** were meant to fit 2,400 words. The fields of the formats alone take nearly that, and other tools rely on every one. The page is longer, and `security.md` shorter, than planned.

## What is left

Some cases cite ids above P96. Those are of a longer list that an outside check drew from the documents of 0.4.0, and which is not in this repository. Each such case also says its promise in words.
