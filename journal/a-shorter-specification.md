# A shorter specification

2027-01-10. In force.

The manual may have 60,000 words, and the specification alone had 37,400. It had grown by a paragraph for each mended bug, so the ballot page's timers stood beside the formats, and
remarks on versions 3 and 4 stood in over twenty rules. Its budget was 24,500, on the condition that a verifier and a client can still be written from it. **It has 28,200, so the budget is missed.**

## What was done

| text | where it is now |
|---|---|
| How versions 3 and 4 differ, with Bayer and Groth's argument and the old handovers | One page, `docs/spec-versions.md`. The other pages describe version 5 alone |
| Reasons, and consequences that follow from a rule | Deleted. We searched the journal for each reason, and appended those that it lacked to [electorates-and-proxies](electorates-and-proxies.md), [waiting-for-members](waiting-for-members.md), [the-early-seal](the-early-seal.md) and [rounds-on-one-board](rounds-on-one-board.md) |
| JSON answers and query parameters | Deleted, since `docs/openapi.json` has them, and a test holds that file to the code |
| Timers, estimates and browser workarounds on which no other party depends | The READMEs of `web` and of the crates `client`, `core`, `port`, `server`, `desk`, `board` and `protocol` |

The last row is about 4,500 words, so half of the saving is a move and half is deletion.

## Options

| option | words, by `wc -w` | verdict |
|---|---|---|
| Keep every format, and every rule on which another party depends | 28,200 | Chosen |
| Also take out what only nodes and organisers need: 2.7, 3.10, 3.16, most of 5.8, 5.9 and the closing period | about 24,600 | Secrecy and the closing promise rest on those rules, the code and the models cite them by number, and they would only have moved |
| Write tables without spaces round their bars, and formulas without spaces | about 25,600 | The page would be no shorter for a reader |

We guessed that tightening sentences would give a tenth. In the cryptography, the state machine and the result it gave less, because nearly every clause there is a condition that some record can break.

## How it was checked

The change was made as a list of cuts from the old text. We then read every old sentence that has no close match in the new pages, and restored five small rules. A script then confirmed that all 65 tags are still in the specification, and listed each formula,
name and number that is not; each of those follows from a rule that stayed, or is in a README or in `openapi.json`. The rules on changes, registers, series and the state machine were read beside `verifier/`.

That reading found three gaps in the old text, and no fault in the code:

- A mark for a slot outside the electorate is refused after `too-many-reissues` and before `too-many-marks`. The text gave no order.
- A move to a slot that is not late is `malformed`. Both verifiers refuse it, and the text gave no reason.
- The tag with which a node signs its lineage was missing.

Nobody has written a verifier or a client from the new text.
