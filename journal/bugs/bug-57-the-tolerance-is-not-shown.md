# Bug 57: bodies approved a tolerance that they were not shown

2027-01-06. In force. Fixed.

**How it showed.** `approve` printed the same for 1 s and for 60 s. A hostile manifest also got escapes onto the terminal, through an error. A reviewer of the commands found both.

**The cause.** The explanation left the tolerance out, and errors were printed as they were.

**The fix.** The explanation always gives the tolerance. Each line of a command's error is cleaned where it is printed.

**Tests.** `tests/cases/operators/bug_57_bodies_are_shown_the_tolerance.py`, which failed before the fix, and `the_tolerance_is_shown_and_a_hostile_manifest_cannot_steer_the_terminal`. The reviewer's script passes.

**The cost.** None.
