# Bug 135: after a spell of hung disks the board stays slow

2027-01-06. In force. Open.

**How it showed.** A tester of the board made the syncs of four nodes at a time hang, for 70 to 100 s, and then left three hung. Ballots begun over 15 s later took up to 7.2 s, where 2 s are promised.
Three hung disks with no such spell cost 0.33 s. No ballot was lost.

**The likely cause,** from reading the code. The spell stretches the timeout. The fix of [bug 103](bug-103-slow-after-a-bad-spell.md) starts it afresh when a quorum answers pings again, but a node whose disk hangs answers them all along.
So the probe sees no outage, and a hung leader gets the stretched timeout, which shrinks only by a fifth for each block. What is still open of bug 103 has the same root, but takes liars, and this takes none.

No fix was tried, for lack of time. A node could leave pings unanswered while one of its syncs is overdue. That must not keep the timeout short on a board whose disks are all slow.

**Test.** `known_issue_135_entries_are_final_within_two_seconds_after_a_spell_of_hung_disks`, in the simulation, where only the journals hang. Entries wait up to 14.5 s there, which also misses the 10 s in which a
board must be well again. With no spell they wait 0.17 s.
