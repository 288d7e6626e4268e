# Bug 1524: a take-over on a new register sent codes with no import

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, whose desk was lost just after it had signed a successor.

**Cause.** `take-over` called a copy stale only if the board had a serial.

**Fix.** It asks the same question as every other command.

**Tests.** The case `bug_1524_*`.
