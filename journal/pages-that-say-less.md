# Pages that say less

2027-01-08. In force.

**The problem.** A phone's first screen was nearly all preamble, and no page said plainly that a ballot was counted. The ballot page was also 10 bytes under its limit of 62,000 compressed, and the rulebook needed words.

**What changed.** The opening line gives only the close, and the warning that it may move is small print. A statement of more than 140 characters folds away. Each stage of a ranked count has a bar.
"Your ballot was counted" shows beside a receipt, once T + 1 servers have verified the result, and not if the member's local questions were aborted.

**What stayed.** "One server says" and "by this device's clock" worry a member, but each marks a fact that one liar could have made up. "Lost online" became "Rejected online", and kept its second word, since a meeting can overturn it.

| step | ballot page | checker page |
|---|---|---|
| The rulebook and the changes above, with the first cuts | 62,151 | 62,261 |
| The build replaces each string's key in the code by its number | 61,784 | 62,099 |
| Some more sentences cut | 61,745 | 61,953 |

Cutting words gains little, since they compress well. The numbering was at first applied to the public page too, which has strings of its own under some of the same keys. It then threw an error as soon as the board stalled.
The browser test of a stalled board caught that. One sentence came back afterwards, which says among whom the common answers are hidden, since that is a promise.
