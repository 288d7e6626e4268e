# Bug 1302: a hall's outage earned no calm if others got through

2027-01-10. In force. Fixed.

**Found** by a tester of the clients. Five of a hall's eight pages were back 6 s before the cutoff, and three 1 s after it. Those three lost their ballots.

**Cause.** Before the cutoff, members who get through are taken off a silent group, since liars who stop relaying make pages seem silent. At the cutoff only three were still silent, which is too few to count.

**Fix.** While any of a group is silent, those who came back late count with it until just after the cutoff. The calm then follows. A page that a liar has hidden speaks by a quarter of the period, so late is after that, and within 30 s of the cutoff.

We did not remember each hidden group at its first size. One abandoned page among those that liars had hidden would then move the cutoff.

**Cost.** Such an outage moves the cutoff by about 40 s. **Tests.** The case of this number, and `a_hall_that_is_partly_back_…` in the core.

**Left.** If most of a hall is back in the first quarter, its last three pages have only the rest of the period. A power cut of the servers that ends before the close still earns no calm.
