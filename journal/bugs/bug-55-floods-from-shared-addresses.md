# Bug 55: a flood from addresses that members share costs ballots

2027-01-06. Replaced by [rationing-by-credential](../rationing-by-credential.md). Fixed in part.

A tester of the port sent 13,000 hellos a second to each of three servers. From the twenty addresses that members share, that cost 349 of 4,052 timely ballots. From one, it used up `auto_extend`, and 12 were still lost.
The tester also read that forged bundles from an address in `bundles_from` count as ballots turned away, which is cause for an extension.

**Fixed in part.**

- A caller whose hello was a moment late had to win a second draw, which the flood did not. It now goes first in its own line when it comes back, and no further, or silent callers could be saved up to overtake members.
  The test is `a_caller_that_is_back_goes_first_in_its_own_line_and_is_the_last_to_make_room`.
- A bundle that is turned away unchecked counts as ballots only if its sender's last checked bundle brought a new one: `forged_bundles_that_are_told_busy_do_not_count_as_ballots_turned_away`.
  The cost is that a sender's first bundles go uncounted. A full pool counts as before.

Neither showed a gain against the flood itself. In one run each on a crowded host, it cost 13 of 4,052 ballots without them and 24 with them.

**The rate.** At 5,000 hellos a second to each server, from twenty shared addresses, a run lost none of 1,020 timely ballots, and with 980 other addresses three lost none of 1,603. At 13,000 to each server, every run lost some. Nothing between was measured.
[By reckoning](../floods-among-members.md), losses begin at 8,000 to each server if it has a core to spare, and at 2,000 if not.

The log says "flooded" or "overloaded", status shows it, and the README says what to do.

**Why no more is possible.** Before the handshake a server has only an address and a hello, and a browser's hello can be copied. So any rule treats a member and a flood from the same address alike, and with finite
handshakes a fast enough flood makes each try as unlikely to win as it likes. A token from an earlier visit would need the handshake that it is meant to win. For the same reason, an alarm that ignores such a flood
ignores its victims, so the flood must stay cause for an extension, and can use it up. `tests/cases/timed/bug_55_a_flood_from_shared_addresses_costs_no_ballot.py` shows it.

**Receipts.** The same draws delay receipts past their bounds of 1 s and 2 s. In `bench/results/version-3-intake.csv`, such a flood gave 1.04 s at p99 and 6.3 s at most, where the other floods on that commit gave at most 0.53 and 0.95 s.
The checker exempts no flood from those bounds, and `tests/cases/timed/bug_55_a_flood_from_shared_addresses_delays_no_receipt.py` is expected to fail.

**Still open on 2027-01-10.** A flood from members' own addresses delays receipts by many seconds, and loses ballots once the extension ends. Expected to fail: `timed/bug_55_*`.
