# Bug 635: the warning of an early close was out of view

2027-01-09. In force.

A tester of the members' pages scrolled to the last of ten candidates, and had the chair close. Nothing in view changed, and the member lost their vote.

**The cause.** The warning stood above the form. The bar that stays in view said "Under a minute left", as it had before.

**The fix.** The bar now has "Closing early" in red, and the seconds. It shows that even if no server has borne out the clock. An extension takes both warnings away.
We did not put the whole sentence there: a bar that grows moves *Cast*, and a button that has moved takes no tap for a second.

**The test.** `tests/cases/pages/bug_635_*`.

**The cost.** An organiser's own translation needs the string `left.early`.
