# Bug 57: bodies approve a tolerance that they are not shown

2027-01-06. In force. Open.

**How it showed.** `approve` prints the same for 1 s and for 60 s. A hostile manifest also gets escapes onto the terminal, through an error. Found by
a reviewer of the commands.

**Cause.** The explanation leaves the tolerance out, and errors are printed as they are.

**State.** Not attempted yet. It should be shown, and errors cleaned.

**Test.** `tests/known-issues/bug_57_bodies_are_shown_the_tolerance.py` is expected to fail.
