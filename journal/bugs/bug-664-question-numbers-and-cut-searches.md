# Bug 664: the withdrawal form numbered questions otherwise, and a search was cut in silence

2027-01-09. In force.

**How it showed.** A tester of the console gave the number under *Questions*, and was offered another election. A search showed 20 of 30 matches.

**Cause.** The ballot numbers common and local questions apart. The search could not tell that it had stopped early.

**Fix.** The console looks that question of `round.toml` up on the ballot by its title, so an edited draft is refused and not misread. A search asks for one more than it shows.

**Cost.** None. `parmix withdraw` keeps the ballot's numbers.

**Tests.** The cases `bug_664_*`.
