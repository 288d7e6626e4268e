# Bug 813: a register that waits takes over 0.2% of a core

2027-01-10. In force. Open. The target of 0.2% for a register is withdrawn, since no user had asked for it. A node at rest is now held to 2% of a core, which it misses with five registers: one run of a release build on a crowded host took 4.2%.

**Found** by a reader of the tests: the one for this target was ignored. It had measured 0.25 to 0.28%, and once 0.025%, since its first reading came while the nodes were still starting.

**The test** is now `timed/bug_813_…`, which is expected to fail. It lets the nodes settle for 70 s before each reading of 30 s. In one run of a release build on a crowded host, a node took 1.27% with one register, and 0.48% for each further one.

**Cause and fix.** We have no profile, and tried no fix: no ballot or answer depends on it. [The likely cause](../what-keeps-the-targets-out-of-reach.md) is the ping on each link, by which a node finds a dead connection in time.

**A profile (2027-01-10).** In the dev profile on a crowded host, with readings of 10 s, a node of eleven took 2.1% of a core with one register and 3.6% with three. It woke 188 and 342 times a second, so each register costs about 77 wakings of 0.1 ms.
The kernel had 38% of the samples, mostly in waking and sending. Curve arithmetic had about a fifth; from reading, that is the news and the folder's documents, which are parsed again for each. Caching those would not reach 0.2%. That takes one set of links and pings for all registers, and events in place of the loops that look at the folder. Neither was built.
