# Bug 1388: on a stopped board, nodes blamed their own disks or logged nothing

2027-01-10. In force. Fixed.

**Found** by three testers. With four disks hanging, or a restored node beside absent ones, nodes said that "the others have gone on" and named nobody. Between a meeting's votes the log said nothing at all.

**Cause.** Peers in any later view counted as having gone on. A node whose disk hangs enters the next view by its own unsent vote, and a restored node's engine is in no view yet. Only a round logged its troubles.

**Fix.** The others have gone on if more peers than can be faulty have a later final block, or are two views beyond the node's certificates. The host logs each reason of `/readyz` that lasts for two seconds.

**Cost.** A node at rest reads its folder twice a minute more.

**Tests.** `tests/cases/*/bug_1388_*`.
