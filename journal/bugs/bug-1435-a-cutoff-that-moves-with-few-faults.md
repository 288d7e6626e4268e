# Bug 1435: a cutoff that moves with few faults

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** Slow links, or faults that come in turn, can move the cutoff though no more than three servers fail.

Liars can add 30 s once honest servers have begun to wait. By calculation, abandoned pages make one healthy vote in 500 wait.

**Cause.** Each server must be well for a whole period, and faults in turn can spoil each server's span.

**Left to try.** Untried.

**No test shows it.** None has been written yet.
