# Bug 830: a liar with false tallies can go unnamed

2027-01-09. In force. Open.

[A test once showed it](../stand-ins-from-the-far-side.md), and a hold of 1.5 s was added on a guess. We played 30 simulated rounds in each of four conditions. All liars were named in calm, with slow machines, and with a fifth of the gossip lost. With messages of up to 250 ms, eight rounds left a liar unnamed: six after an accusation, and two with none. Every result was right.

By the code, the last accuser is called only once the first is on the board, which takes several blocks. The hold in `mixer/naming.rs` is 1.5 s, once in a round, however slow blocks are.

No fix was tried. The next to try is to hold vouches while any differing output is unjudged, for as long as an offer may wait. `known_issue_830` shows the bug.
