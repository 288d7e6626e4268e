# Bug 803: a restored server was ready, and out of every vote of its meeting

2027-01-09. Replaced by [membership runs a board](../membership-runs-a-board.md).

**How it showed.** A tester of the operator's tools restored T + 1 servers in turn, and ran what `/readyz` printed. No vote opened after that.

**Cause.** That command approves the register. Readiness never looked at a series, whose approval is lost with the disk too.

**Fix.** A server that has lost its journal on a register is unready while a series is in force there that it has neither approved nor declined. `/readyz`, `preflight` and `parmix_register_ready` say so.

**Test.** `tests/cases/restores/bug_803_*`.

**Cost.** The node cannot tell a lost approval from one that was never given, so on that register it asks for a decision on later series too, once they are in force.

A tester found the same after a removal that was taken back, where the journal stays. The series then gets the mark `lapsed`, which counts alike.
