# Second copies in a rush

2027-01-08. In force. The relays stay as in [stand-ins-from-the-far-side](stand-ins-from-the-far-side.md).

## The problem

While a thin server [caught up from an empty disk](twelve-million.md), others' receipts took up to 5.7 s at p99. We suspected the history that its peers sent. The nodes' counters, every two seconds, showed something else:

| in that round | ballots a second | a large server receives, Mbit/s | bytes a ballot | the two other thin servers are behind by |
|---|---|---|---|---|
| the calm end of a wave, during the catch-up | 7,500 | 18 | 300 | nothing |
| a wave's first ten seconds, during the catch-up | 20,000 | 96 | 600 | 50,000 to 120,000 ballots |
| the same, after the catch-up | 19,000 | 93 | 610 | 57,000 to 119,000 |

So the trouble came with each wave, with or without a catch-up. The clean round on the same processors had 5.9 s at p99.

Once a receipt takes 300 ms, the client asks three more servers. Each relayed the ballot to every node again, unless it was already in a proposal. That doubles the traffic and fills the links of 100 Mbit/s.
Those servers fall behind, their members ask others, and it lasts until the wave ebbs. An absent server makes it worse, since its share of the members always asks again.

## The options

| option | |
|---|---|
| never relay what a peer has relayed | A liar that relays a ballot only to the member's next servers would delay it at any load |
| a longer hedge | It would break the target of 1 s with a silent server, and changes the clients |
| **a ration for second copies** | Built. A server relays 80 of them in each 100 ms at once. The rest wait a second, like those in a proposal, and go only if they are still undecided |

At 5,000 members a second, three liars can make each honest server want about 60 in that time, so up to that rate they gain nothing by themselves. Beyond it, or with accomplices who use up the ration, a ballot can be a second later.
From the close on nothing waits, so promise 7's relay is as it was, and the closing period gains nothing. Second copies of one-point ballots now take at most 10 Mbit/s of a link.

It was left out of 0.4.0, since one of its two tests failed. [The fault was the test's](bugs/bug-827-second-copies.md), and the ration is back.
