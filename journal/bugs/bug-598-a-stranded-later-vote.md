# Bug 598: a correction of the list stranded a later vote

2027-01-09. In force.

**How it showed.** A tester of a round's life had a later vote approved before the letters, and then added a member to the first vote's list. The later vote opened on the old register, for which no letter existed.

**Cause.** `propose` looked only at its own folder's vote when it founded a new register.

**Fix.** The review names each other vote on the old register, and a yes withdraws it. `propose` in that vote's folder then puts it on the new register. An approved series must be ended first.
Refusing the correction was the other choice, but no command withdraws a vote by itself, so the list could not have been mended.

**Test.** `tests/cases/proposals/bug_598_*`.

**Cost.** The later vote needs new approvals. If the board does not list it yet, it is only named.
