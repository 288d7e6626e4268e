# Holding back less, and sealing early more than once

2027-01-10. Not in force: both were weighed, and [the early seal](the-early-seal.md) stays as it was.

**The idea.** An early seal holds back a sixteenth of the inputs, or the cover for four late batches if that is more. At 2.4 million that cover is 52,000 inputs, or 2.3%. So dropping the sixteenth
should move 4% of phase one before the cutoff. And where many ballots come late, a phase one that follows intake would move much more.

## Without the sixteenth

Anonymity allows it. With that one line changed, `bench/early_anonymity.py 2400000 --draws 1` gave the worst sender a loss of 0.0029 bit at 40% known. Two other things do not.

**The cover decides how many late batches there may be.** With the least cover there are four, where there are now nine. The late phase is a chain of four shuffles of its largest batch, so it gets no shorter.
These figures are from the list schedule that came with the study of the mix, which had taken nine late batches for granted. It has Groth's proof, no hints, and an auditor that is never the limit.

| modelled, with 5.7% late | 8 cores, IFMA | 2 cores, AVX2, 100 Mbit/s | servers' CPU, on 8 cores |
|---|---|---|---|
| a sixteenth, nine late batches | 17.3 s | 340 s | 957 s |
| 2.3%, four late batches | 17.3 s | 343 s | 933 s |
| 2.3% and nine, which the crowd forbids | 17.1 s | 331 s | 933 s |

**A closing surge would lose all the early work.** Late batches may be no larger than any other, and the real seal drops the work if too few are allowed. By the rule of spec 3.19:

| inputs, and their share at the early seal | late batches with a sixteenth | without |
|---|---|---|
| 2.4 million, 94% | 9 | 4 |
| 2.4 million, 80% | 9 | 5 |
| 2.4 million, 70% or 65% | 9 | **dropped** |
| 12 million of 52, 80% | 9 | **dropped** |

Dropped work takes 26.5 s in the model, against 20.1 s. A cover that is sized for the most rows that can still come would mend that, and is then a sixteenth again whenever many can.
So the gain is 2.5% of the CPU and none of the wait, only when few come late, for a change of format in the node, the judge, the checker and the second verifier.

## A phase one that follows intake

| modelled, with a fifth of the ballots in a closing surge | rows in late batches | 8 cores | 2 cores |
|---|---|---|---|
| no early seal | all | 26.5 s | 533 s |
| one, at 65% of the inputs | 39% | 20.1 s | 405 s |
| one that is later, or a second, at 80% | 25% | 18.5 s | 371 s |
| several, half way into the surge | 17% | 17.6 s | 352 s |

With one seal such a round takes 1.16 times as long as a calm one. For 0.5.0 that ratio was 1.3, so the surge is not what keeps its row from being three times as fast.

- A second seal gains 8%. Each seal needs a coin, a cover and a crowd of its own, since the known inputs could all come between two of them. That is a new argument for anonymity, and we did not make it.
- The last row needs the cores during the surge, when receipts have them.
- The default seal is already late in a real vote: five minutes before the close. An organiser who expects a surge can set it later, with no new code. Work that is not finished at the cutoff goes on after it.
