# Bug 85: the nodes fill their own links with relays

2027-01-06. In force. Open.

A tester of networks with delay paused four nodes for ten seconds, on links of 10 Mbit/s with 200 members a second. The board then made a block only every 20 to 50 s. In one round, 635 accepted ballots missed the seal, probably for this reason.
It recovered on 50 and 100 Mbit/s.

A waiting member asks every server, and each relays the ballot to all its peers, and again every 2 s. Nothing asks whether the last copy has left, and blocks wait behind the copies.
`known_issue_85_relaying_a_backlog_again_fits_a_link_of_10_mbit_s` shows that part of the cause: a server sends 20 Mbit/s of repeats. It has no real links, and so does not show the stall itself. No fix has been tried.
