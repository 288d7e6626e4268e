# Full links, and spare shares

2027-01-04. In force, but for the rules that [taking-heuristics-out](taking-heuristics-out.md) deleted.

## The problem

One round at full size [choked on 100 Mbit/s links](takeover.md#full-links), and our fix for it had never been seen to act. Healthy
rounds also made 2 to 26 decryption shares beyond the 36 needed.

## Making it choke

The host's kernel has no `netem`, so `bench/thin_links.py` carries the nodes' packets itself, between network namespaces. At 8 Mbit/s
five rounds did not choke, with either BBR or Cubic. At 4 Mbit/s with Cubic, all three did, with that fix in: none had a result after ten
minutes. Scaling down is harsher than the real thing, since the wait before a pace is learned, the board's own traffic and TCP's first
window do not scale with the ballots.

The simulation now has links too (`model/links.rs`). In 17 of 20 settings there, the old code had no result after ten minutes on at least one of four seeds. It has no TCP.

Five things fed each other:

| what we saw | cause | now |
|---|---|---|
| All 81 possible offers of the first step, within 31 s | Time counted the same on a full link as on an idle one | It counts a quarter on a full link, or after 1.5 s without a block |
| Rivals were checked side by side, and all were late | A server once called stayed called | The line is walked afresh each time, and those behind a server that turns up are let go |
| 8 checks in ten minutes, and sockets that were all young | A transfer was dropped after 5 s of silence, while TCP's own timeouts stood at 3 to 8 s | 30 s, and no second holder is asked while the link is busy |
| In simulation, still no result at 4 s a batch | After 5 s without a block the mixer wanted nothing, which dropped every transfer. They began again with the next block, and stalled the board again | Transfers go on through a stall |
| In simulation, 142 to 204 shuffles at 7 s a batch | A quarter was not enough for a first check of over 20 s against a patience of 3 | A sixteenth, once the work of more than T authors is late |

We had blamed the failure detector. In the rounds that choked here, most rivals came when the first offers fell overdue. We did not expect the two
faults in transfers at all.

A link is *full* when wanted blobs came in the last 2 s at a quarter of the best rate that any transfer has had. Only a node calls itself
to work, so spare work begins mostly where links have room for it. Bytes that come twice do not count, so a liar cannot fill a link with
junk, and a trickle does not reach the mark.

## What we turned down

- **Stopping the clock** when late work piles up. Healthy rounds were as good, but three withholders then held a simulated round past 600 s. With a
  sixteenth it took 363 to 581 s, and with only the quarter 363 to 539.
- **Bearing 12 s of silence on any full link.** It worked on thin links. But by arithmetic a healthy round with 40 ms round trips has a full
  link much of the time, and the dead would be noticed late. A full link now only makes a node believe one late pulse, where otherwise it takes T+1.
- **Resuming a transfer where it broke off.** With the longer limit, no run seemed to need it.

## Spare shares

A share was doubted at a fixed time after it was offered, and its duty stays open until the output is *accepted*. So it fell due while its
combiner was making its own shares, or waiting for the fourth, or while the output was being checked. In the timeline of
the full-size round, all five spare ones began while the last combiners were at work. The only sign that a share is withheld is a combiner that is late with
nothing on offer, so now a share is doubted only then.

Shuffles, shares and outputs stand in one queue, as they do in the mixer, and have one pace, a shuffle's. Nine outputs were too few to learn from, and
three liars were most of the first four. Each server now has one say in a pace, and the quickest T are never believed.

At first any delivery excused a server's whole queue. A combiner that waited for a withheld share then looked busy with a later share of its
own, and one seed of `ration` took 50.3 s against a bound of about 43. Only a duty *ahead* in the queue excuses now, and 30 seeds took 33.6 to 42.9 s.

## Left

The [runs](version-1-benchmarks.md#thin-links-on-one-host) have next to no spare work, but:

- **One round has run on real machines,** [at full size](version-1-benchmarks.md#the-present-code-on-thin-links): 402 s, with no spare work. None has lost servers there.
- **Liars cost more than dead servers on thin links.** In simulation, at 1 s a batch, a healthy round takes about 70 s and one with three
  withholders 240. With the old code it did not end. Liars can also reach the sixteenth by sitting on checks, while an honest node's link is full.
- **Some lies cost more on fast links.** With servers 0, 3 and 6, four seeds of `withhold@decrypt` took 39.8 to 47.7 s and of `ration` 36.3 to 43.4,
  against [35.7 to 37.5 and 31.1 to 34.8](attack-review.md#liars-could-double-the-time-to-the-result) on older code, and 37 for dead servers. We did not trace why.
- **A tardy server is forgiven when it next wins,** asked or not. Before, one false alarm doubled its steps for the rest of the round. A liar can
  thus cost a wait at every step, as it always could by staying just in time.
