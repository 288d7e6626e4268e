# Bug 862: a server that was down had proposals refused after a change of bodies

2027-01-09. In force.

**How it showed.** We tried the remedy for [a liar's used key](bug-855-a-liars-used-key.md), and it failed for keys that the liar had never offered. A tester of the core found the same, as the first half of bug 866. It takes one server that is down for a vote's proposal and for the next federation's first.

**Cause.** Peers offer an absent node's keys as they last heard them, with those that proposals have taken since. The old federation's organiser skips those by its notes. The new one has none, and even prefers such keys, since many nodes list them.

**Fix.** A node leaves out of its peers' offers each key that it would refuse itself. A server that comes back still offers the keys of proposals that it missed, but the organiser prefers those that its peers list too.

**Test.** `tests/cases/change-of-bodies/bug_862_*`, which failed before.

**Cost.** The node reads its proposals once more every five seconds.
