# Bug 45: `finish` and `propose` failed on a slow link

2027-01-06. In force. Fixed.

**How it showed.** At 4 Mbit/s `propose` reached no node, and `finish` kept 11 MB of 209. Found by a tester of size and duration.

**Cause.** All transfers shared the link at once. Each was dropped as too slow, and began again from nothing.

**Fix.** `propose` uploads to T+1 nodes at a time, so that liars who stall cannot hold every turn. A download must bring only its share of 50 kB/s. One whose connection breaks goes on from there with `Range`, at the same node,
if it brought 128 KiB. `status` gives a node that has begun to answer more time in a round with many constituencies. `issuer look-up` shows its progress on a terminal.

**Test.** `tests/cases/proposals/bug_45_propose_works_on_a_slow_uplink.py` and two cases in `timed/mended`, all in `tests/known-issues`, and `a_download_that_breaks_off_goes_on_from_there_unless_it_brought_almost_nothing`. The progress bar has none.

**Cost.** `propose` takes up to three times as long where the nodes' links are slower than the organiser's. It still needs about 2 Mbit/s for a large roll, and `finish` 0.4.
A node that trickles a file which nobody else has is given up later. One that trickles its status holds a command up for 14 s with 200 constituencies.
