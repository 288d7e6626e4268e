# Bug 823: a step of the upgrade named the wrong command

2027-01-09. In force.

A tester of the operator's tools followed the changelog, which said to make the new pages with `parmix pages`. That command only builds identical ones again. We had written the step without trying it.

**The fix.** It names `parmix invite`, which keeps the codes. The tester ran that on folders of 0.4.0, also after `forget` and after the close.
