# Bug 600: declined votes filled the board

2027-01-09. In force.

**How it showed.** A tester of a round's life had eight later votes each approved by one body and then removed by all. A ninth never reached the board, and nothing said why.

**Cause.** A board holds eight waiting proposals, and never hears that one is declined.

**Fix.** When the board is full, `propose` asks the nodes about each that waits, and withdraws those that T + 1 servers have removed, since the rest are too few to approve one. If none can go, it names them.
Letting proposals lapse on the board would have changed how stored boards replay.

**Test.** `tests/cases/operators/bug_600_*`.

**Cost.** Each `propose` reads the board's status once more.
