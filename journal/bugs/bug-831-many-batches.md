# Bug 831: many batches on few cores repeat work

2027-01-09. In force. Shown in part.

No round of 99 batches on four shared cores [had ended](../twelve-million-on-a-node.md): the longest was stopped after six minutes. We let one of 15,000 ballots run. It ended 382 s after the close, with a right result and 1,219 s of CPU.
Its log has 2,774 shuffles, where 792 are needed. A profile showed no hot spot.

We did not play the limits, 512 batches and 1,000 constituencies. No test shows the repeated work.
