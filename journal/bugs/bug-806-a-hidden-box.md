# Bug 806: a motion needed a box that was hidden

2027-01-09. In force.

A tester of the clients gave a motion the options Yes, No and "Not sure". The console asked for the box "I have checked", which it hid whenever the first two were Yes and No.

**The cause.** The fix of bug 602 made the third title count too, and the form kept the older rule.

**The fix.** The box is hidden only for Yes and No alone, and its words name a third option. We did not copy the list of known titles into the page: a needless box costs a tick.

**The test.** `tests/cases/meetings/bug_806_a_chair_can_confirm_a_third_option.py`.
