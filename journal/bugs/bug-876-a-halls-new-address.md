# Bug 876: after a hall's address changes, a vote stays open

2027-01-09. Replaced by [waiting-for-members](../waiting-for-members.md), which mends it. What is called open below was so then.

**Found** by a tester of the repairs. 100 pages sat behind one router, whose address changed. All were back within 8 s. The chair called a vote 30 s later, and it was still open 300 s after the close. 0.4.0 seals it in 11 s. No ballot is lost.

**Cause.** It is a cost of [bug 682's fix](bug-682-an-outage-between-members-and-servers.md). For two minutes the dead connections fill most of the sample, so those who return cannot outnumber them.
After that a server waits for the old address, or for as many other addresses as there were connections. The new one counts once. This holds a vote that is open then, or opens within the two minutes.

**What we tried.** We built the tester's mend, which counts requests from other addresses and not the addresses. The vote was sealed 128 s after the close.
We then played 682's outage of five minutes, with one outsider who asks each server once a second. **The mend lost 87 of 300 timely ballots, and the code without it none.** So it is not in.

**What we only weighed.**

- *Counting connections that are open at once.* A hall with a new address sends what a second hall sends while the first is still cut off, so that loses the first one's ballots.
- *Holding only the rounds that opened before the silence.* It loses no ballot that was cast, if it allows 20 s for a held request. But a hall that is cut off just before a short vote would miss it, and a change during a vote would still hold that one.

A real fix needs a page to show that it is the one that fell silent, such as by a random number in its requests. That changes what clients send, and lets a server link them.

**The way out.** A restart forgets the addresses, and then any member's request ends the wait. With T + 1 of four servers restarted in turn, the vote was sealed 18 s after the close.

**Test.** `timed/bug_876_…` is expected to fail.
