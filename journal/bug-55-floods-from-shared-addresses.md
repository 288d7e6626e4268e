# Bug 55: a flood from addresses that members share costs ballots

2027-01-06. In force. Open.

A tester of the port sent 13,000 hellos a second to each of three servers. From the twenty addresses that members share, that cost 349 of 4,052 timely ballots. From one, it used up `auto_extend`, and 12 were still lost.
The tester also read that forged bundles from an address in `bundles_from` count as ballots turned away, which is cause for an extension.

There is no full fix: before the handshake a member looks like the flood. Two partial ones are untried: letting a caller whose hello is late go first when it comes back, and not counting forged bundles.
`tests/known-issues/timed/bug_55_a_flood_from_shared_addresses_costs_no_ballot.py` shows it.
