# Catching up at the link's rate

2027-01-08. In force.

## The problem

In the first run of 12 million ballots, 40 ms apart, the three servers on 100 Mbit/s fell behind at the opening and stayed behind. Their links were full, and they applied 7,000 ballots a second,
which is 13% of the link. With no voting at all they reached 43%. The target is 80%.

## Reading ahead

A node asked for a megabyte of history, waited a round trip, received it in 84 ms, checked it, synced it, and only then asked again.

| option | share of 100 Mbit/s |
|---|---|
| as it was | 60% in the simulation |
| ask again before checking | 65% at best, by the sum: the round trip stays |
| ask several peers for fixed ranges | not built. Blocks differ a thousandfold in size, so ranges leave gaps, and a gap needs a buffer and a judge of slow peers |
| **the peer says where its answer will end** | 97% in the simulation |

A peer already sent a short notice ahead of each answer. It now holds the next height, and the node asks for that at once. Only a peer that has just served well is asked ahead, and its first slow or useless
answer ends that, as before. One answer a round trip is the limit, which is about 200 Mbit/s at 40 ms. **So a faster link is not filled to 80%.** The simulation charges nothing for checking, which one core does at about that rate, we expect.

Our first test gave 66%, and we took that for the code. It was the simulated shared line, which passes one message of a sender in each 2 ms, however short. The test now limits each link.

## Sending a lagging node less

A node that was an hour behind still got every relayed ballot and every proposal, and asked leaders for the entries that it lacked. It could use none of them.
Now it says four times a second that it is lagging, while it is more than 16 views behind and until it is within 8. Its peers then leave it out of proposals and relays. Votes, certificates and statements still come.

It is the node's own word, from certificates that it has checked, so a liar can deprive only itself. The word lapses after a second. We did not use the heartbeat's `catching_up`, which is also true of
a node that has every block and waits to rejoin.

In the simulation a node comes back to a line that new entries fill to three fifths. After 27 s it is one second behind, and without this change twenty. Reading ahead makes no difference there.

## On separate machines

With both changes the thin servers kept up. One with an empty disk caught up at 44,000 ballots a second while voting went on, at 81% of its link. That is one run.
