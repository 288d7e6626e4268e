# Bug 85: the nodes fill their own links with relays

2027-01-06. In force. Fixed.

**How it showed.** A tester of networks with delay paused four nodes for ten seconds, on links of 10 Mbit/s with 200 members a second. The board then made a block only every 20 to 50 s. In one round, 635 accepted ballots missed the seal, probably for this reason.

**The cause.** A waiting member asks every server. Each relayed the ballot to all its peers, and again every 2 s. Blocks waited behind the copies, so more members waited.

**The fix.** Repeats are limited to 16 KiB each time, and the ballots take turns. While a server's oldest ballot has waited 2 s, it does not relay what a peer has relayed to it.
That peer may be a liar who told nobody else. So five seconds before the cutoff a server relays all that it has accepted, and from then on skips nothing: promise 7's relay is as it was.

**Tests.** `relaying_a_backlog_again_fits_a_link_of_10_mbit_s` failed before, with 20 Mbit/s. `every_accepted_ballot_has_its_turn_to_be_relayed_again` and
`what_a_peer_has_relayed_is_put_off_only_while_the_board_is_behind_and_the_cutoff_is_far` pin what must still be sent.

| the tester's case, one run each on a crowded host | before | after |
|---|---|---|
| blocks in the 50 s after the pause | 2 | 110 |
| the board's lag behind the members at the end | 30 s | 1 s |
| relays that a witness received | 45 MB | 16 MB |

In the tester's surge of 400 a second on 5 Mbit/s, the board counted 229 a second, where it had counted 16 to 21. It had caught up 30 s after the surge, with pauses of 15 s between blocks until then.

**The cost.** If many first relays are lost, their repeats take longer, and those ballots may wait until their own server leads. A backlog that lasts until the cutoff is relayed once more, in one burst.
