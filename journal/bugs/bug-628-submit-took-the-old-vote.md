# Bug 628: `submit --url` took the old vote after a change of bodies

2027-01-09. In force.

A tester of the operator's tools held one vote, changed the bodies, and opened a second. A member who left out `--round` was told "You have cast a ballot already", with exit code 0, or that voting had closed.

**The cause.** A code names the first register of its line. That register had one round, so the client took it for the only vote that the code could mean. It did not ask whether the register had a successor.

**The fix.** T + 1 servers must also agree that there is none. If there is, the client follows the line, and the error lists the rounds of every register in it. It picks none, as with two votes on one register.

**The tests.** `two_bodies_are_replaced_and_every_code_and_change_stays_in_force` submits with no `--round` after the handover. `tests/cases/change-of-bodies/bug_628_*` does so in the open vote, beside the old receipt.

**The cost.** None where the bodies have not changed. Where they have, the guide already asked for `--round`.
