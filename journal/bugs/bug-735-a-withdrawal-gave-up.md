# Bug 735: `withdraw` gave up in an outage

2027-01-09. In force.

**How it showed.** A review had noted it. If all nodes were down for 20 s, the command ended, and the candidate stayed unless somebody ran it again.

**Fix.** It says that the withdrawal is not on the board yet, and keeps trying until the latest cutoff. Before each try it asks again which round is in force.

**Test.** `tests/cases/proposals/bug_735_*`.

**Cost.** A script must set its own time limit. The console still makes one try, and shows the failure.

**Before the first "Approve by"** the board takes no withdrawal, since it may still begin again. The command tried on and blamed the nodes. It now gives that reason, and the time.
