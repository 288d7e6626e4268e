# An outside check of registers

2027-01-08. In force.

The outside check, a Python client and judge that shares no code with parmix, was ported to registers. It now checks anchors, openings, stamped changes, a chair's close,
one phase for a lone batch, and the early seal with its anonymity report. It ran nine servers and two witnesses as real processes, on a crowded machine.

## What was tried

- Three votes with one code, a vote held again after an abort, and series of three and six votes. Changes raced ballots, openings and seals in each.
- Kills, pauses, cuts, wrong clocks, liars and true power cuts during rounds. Between rounds all nodes died, and three came back with empty, old or restored disks.
- Ballots, marks and changes of earlier rounds, sent to later ones. Members whose code had changed tried every code that they had used.
- A chair's close into an outage, with and without three liars. Closes with no notice, in the past, and within the least window.
- Each earlier round's result and receipts, asked again of every node after the restarts, and its record fetched and verified anew.

No receipted ballot was lost, no result was wrong, and no refusal was false.

## What broke

**`parmix chair result` gave up if it began during an outage.** It asked once for the list of rounds, and only then began to wait. It now waits for the list too.

**A cutoff moved by itself with three faults at a time (P22).** That was in four later rounds of a register, and cost 10 to 20 s and no ballot. Starved cores were blamed at first.
Then two healthy series moved theirs at every rung. That fits [bug 377](bugs/bug-377-a-round-read-two-clocks.md), which was fixed after these runs. The log does not say why a server gave no word, which made it hard to tell.
Receipts and seals were also slow in some rounds, and need a run on idle cores.

## Wrong guesses

- A ballot cast 5 s before a chair's close was missing. Its client shared a thread with the harness, which stood still for 16 s while killed nodes exited. Clients now have their own thread.
- After a power cut, an approved round did not start for 50 s. That looked like a stalled board. But a node notices approvals by its folder's time of change, and the test's file system kept
  none for folders. The round started when the sixth server had been restarted. The file system now does as POSIX asks. A real one that does not would hide approvals in the same way.

## Not tried

Successors, `end-series`, announced calls, two votes that are due at once, and browsers.
