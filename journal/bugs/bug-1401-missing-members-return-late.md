# Bug 1401: missing members who return after the wait

2027-01-10. In force. Fixed in part.

**Found** by a reader of the code and the journal. Members who are cut off together lose their ballots if they return after the servers' wait. Each beyond three buys a twentieth of `auto_extend`: 4.5 minutes by default, or 15 s in a meeting. Nothing told the operators, who could have extended.

**Cause.** The wait is bounded by the number who are missing, so that a few cannot use the whole allowance.

**What was done.** The alert `SealPutOff` pages as soon as the servers wait past the cutoff, while an extension by hand is still possible. `bug_1251_servers_that_missed_a_backlog_make_no_seal` sees its metric rise and fall.

**No fix is possible for the loss.** Members who are cut off look just like members who have left together, as in [bug 682](bug-682-an-outage-between-members-and-servers.md). Giving four of them the whole allowance would let any four delay every result by 90 minutes, and would still lose those who return after it.

**No test shows it.** The bound on the wait is pinned by passing tests.
