# Bug 892: a revoked slip hides a live namesake

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md). The bug is fixed. What is called open below was so then.

A tester of the repairs of 722 and 888 added `2024-00500` and revoked it. Two desks then added `2024-0500` and `2024-500`. A third desk mailed the last a code, and reissued it, though the second had a vote. 0.4.0 has no such guard at all.

**The cause.** `Newcomers::compare_with` keeps only the first namesake that it finds. The guard lets a row pass if that one is revoked, and which comes first depends on the order of the spellings that it tries.

**What was tried.** The guard first refused beside any namesake, revoked or not. That caught this case, but turned a true member away from every other desk after one slip of a clerk, which is far likelier. So we kept the repair.
The cure is to ask about every earlier namesake. It changes what the comparison returns to all its callers, and came too late to be tested.

**The expected failure** is `bug_892_*`.
