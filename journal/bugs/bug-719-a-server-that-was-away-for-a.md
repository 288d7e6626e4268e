# Bug 719: a server that was away kept a retired round's secret

2027-01-09. In force.

**How it showed.** A tester of the core kept a server down for a whole vote and a change of bodies. It then showed the round as retired, and still held and offered its key.

**Cause.** A round takes its key with its proposal, which no peer offers after the change. Retiring destroyed only what was in the round's folder.

**Fix.** Destroying a round's secrets also destroys the unused key that its manifest lists for this server, if a board has approved that round. Without that condition an organiser could name a live round's key in a decoy.

**Rejected.** `join` could destroy every unused key. But the new federation's first vote may have taken one already, while the node was down.

**Tests.** `tests/cases/change-of-bodies/bug_719_…`, and `a_key_is_destroyed_when_the_board_retires_its_round_though_the_proposal_comes_later`, which had asserted that the key outlives the retirement.

**Cost.** None.
