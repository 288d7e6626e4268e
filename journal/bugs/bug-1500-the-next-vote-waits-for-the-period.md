# Bug 1500: a vote that followed another closely opened late

2027-01-10. In force. Fixed.

**Found** by a tester of [the longer closing period](../a-longer-closing-period.md), which caused it. A vote was due a minute after the close of an hour's vote on the same letters. It opened four minutes late, and its close moved as much. A vote of over 37 minutes just lost the time.

**Cause.** One round of a register takes ballots at a time, and the first now does so for five minutes past its close. `propose` did not hold a vote's opening against another's cutoff.

**Fix.** `propose` refuses a vote that would wait over 15 s for another's closing period, and one whose own period would make another wait. It names the round, the time and both remedies. The times come from the organiser's own notes, since a board shows no manifest of a round that awaits approval. A round that the board has ended does not count. Any wait that is left is [given back](bug-753-a-vote-that-keeps-the-next-shut.md).

| option | why not |
|---|---|
| Seal the first vote when the next is due | Its cutoff is signed and announced, and the period is what saves its late ballots |
| Open both at once | The board's rules allow one, and those are in the record |
| Shrink the default period to fit | The first vote is nearly always proposed before the second is known |
| Move the second vote's times unasked | The letters would then differ from the organiser's file |
| Refuse windows that overlap too | The organiser can see those in the files, and may count on a chair's close |

**Cost.** A pair of plans that 0.6.0 took is refused, until one time is changed or `closing_period = "10s"` is set. A federation's folder from a backup may lack the note of the other vote, and then the second only opens late.

**Test.** The tester's case, in `tests/cases/closing`. It asked that both plans keep their times, which the signed cutoff rules out. It now asks for the refusal, and that the mended plan keeps its times.
