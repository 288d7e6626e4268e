# Bug 815: a hidden tab could miss half of a short closing period

2027-01-09. In force.

This is K10, from [a reader of the pages](../checking-the-members-pages.md). A hidden tab's timers fire once a second. A pass over the servers took 2G/5, so one server could go unasked for a second longer, which is all the slack of a period of 10 s or less.

**The fix.** A hidden page shortens its pass by that second. A worker's timers are not slowed, but a worker needs a looser content security policy.

**The test.** "A hidden page, whose timers fire once a second" in `timing.test.ts`, for periods of 4 to 10 s.

**The cost.** From the close on, a hidden page that waits makes a third more requests, and in a meeting twice as many. A tab that a phone has frozen runs no code, and no page can change that.
