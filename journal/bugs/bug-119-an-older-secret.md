# Bug 119: an older `issuer.secret` gave a late member a second vote

2027-01-06. Replaced by [a desk with no memory](../a-desk-with-no-memory.md).

**How it showed.** With a backup from before an addition, `look-up` knew no such member, and `add` gave a second slot. Both ballots were counted. Found by a tester of the issuers' tools.

**Cause.** Only the notes said whose a late slot was.

**Fix.** Before it takes anyone for a stranger or for revoked, a command asks whether the board has more changes of this issuer's than the notes have confirmed. If so, or if it cannot
tell, it looks up every late slot. An addition's bytes follow from the member and the slot, so asking for their receipt shows whether a filled slot is theirs. A second desk gets the
same protection.

**Test.** `a_secret_from_before_an_addition_gives_no_second_vote` in `cli/tests/guides/interruptions.rs`.

**A fault of the fix.** A list that was cut short leaves its own slots unconfirmed, so running it again asked about each of them for each member: 122 s for 600 members. Now the member
for whom a slot was set aside is tried first, once, and it takes 3.4 s. The test is `additions_that_were_cut_short_do_not_slow_the_next_list`.

**Cost.** One more request to each node. With notes that are behind, each such command makes a look-up for every late slot, and a request for each member and each unnoted slot.
