# Bug 736: `give-up` missed its own node

2027-01-09. In force.

**How it showed.** A check of 0.4.0 ran it before its own node had begun the round. Only the others kept the notice. The test was then made to wait, which hid this.

**Fix.** While its node runs and does not show the notice, the command sends it again, for up to 30 s. If the node still lacks it, the command says so.

**Tests.** `tests/cases/operators/bug_736_*`, and `tests/cases/operators/bug_48_a_stop_in_the_comments_says_so.py` without its wait.

**Cost.** Those 30 s.
