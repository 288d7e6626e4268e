# Bug 28: with `auto_extend`, the seal waits over a minute for dead servers

2027-01-06. Replaced by [closing-period](../closing-period.md). It was fixed in the drain, which is gone. [tests-of-the-closing-period](../tests-of-the-closing-period.md) names the tests that guard against it now.

**How it showed.** Two servers restarted in the last minute, and later three others died. The seal came 68 to 83 s late, no extension resulted, and status blamed overload. The checker of the promises found it.

**The cause.** The two had consented, and held back for a minute in case the silent three joined them. Meanwhile the other leaders proposed seals that failed, and failed views lengthen the timeouts.

**The fix.** A signer holds back for 5 s if the board has kept its quorum and its operator has signed nothing. Otherwise it keeps the minute.

- A server that restarted cannot know by itself whether the board went on. So heartbeats say since when it has, and a node believes T + 1 servers or 2q − n nodes. It then passes that on, so it outlives further restarts.
- The brief causes of bug 27 do not count as an outage of the board. At first they did, and a tester got the minute back with three dead servers and a glitch of half a second.
- A consent counts as an operator's if it is no rung, or if it is in the node's own folder. Anyone can send a server its own consent back.
- Reports say who holds back, and a leader proposes no seal that they would block. Status names the servers that are waited for.

**Tests.** `restarts_in_the_last_minute_and_then_three_deaths_hold_up_the_seal_for_15_s_at_most` in the simulation, and others in `core/tests/drain/outages.rs`.
`two_signers_wait_for_three_silent_servers_for_a_minute_with_a_quorum_and_no_longer` asserted the bug. Its steps and limits now serve three tests: a minute after an outage, a minute by hand, and 5 s otherwise.
The checker allows the minute only in the first two cases. The script that first showed it now passes: the late member is refused within its patience.
With eleven nodes, two restarts and three deaths, the seal came after 5.3 s.

**The cost.** Servers that are dead for more than 5 s past the cutoff can no longer complete an extension when they return, if the board worked without them.
