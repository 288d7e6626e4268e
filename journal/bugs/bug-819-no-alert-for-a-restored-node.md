# Bug 819: a restored node fired no alert

2027-01-09. In force.

**How it showed.** A tester of the operator's tools restored a node and approved nothing. `/readyz` failed for good, and no rule could match.

**Cause.** The metrics covered only registers and rounds that run.

**Fix.** A register that awaits its approval has `parmix_register_ready` 0. `parmix_has_losses` covers the other reasons for which `/readyz` fails, and `LossesNotMended` warns of it after an hour.

**Test.** `tests/cases/restores/bug_819_*`.
