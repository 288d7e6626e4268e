# Bug 40: remixes come a few at a time

2027-01-06. In force. Open.

A reviewer of the mix found that if the one honest holder of three liars' blobs never returns, the remixes take more than the two waits that are promised. Only the holder names all that it owed.
Other servers name only what they are downloading, and a mirror asks for two blobs at a time. A real wait is eleven minutes.

No fix has been tried. The one proposed has a stalled mirror ask for one missing blob of each track.

`tests/known-issues/timed/bug_40_a_lost_machine_costs_two_waits_at_most.py` shows it with real nodes: 10 remixes took 3 waits. Nothing yet tests liars who draw remixes out, or a loss of more than 32 tracks or 64 MiB.
