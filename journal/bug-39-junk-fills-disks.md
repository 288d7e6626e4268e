# Bug 39: liars fill honest disks with junk

2027-01-06. In force. Open.

A reviewer of the mix found that two or three liars can make honest servers store 2.4 times the record, which at full size is more than `preflight` asks for. They offer junk for every shuffle, serve it without its proof,
and accuse each other. An accused offer's check stays open, so every honest server fetches the junk and its input, and keeps it. Nobody is blamed.

No fix has been tried here. The reviewer's trial checked one accused and beaten shuffle of each author at a time, and passed the case.

The lab now has that lie, as `clutter`. `known_issue_39_three_liars_cannot_make_an_honest_server_store_twice_the_record` shows it in simulation.
