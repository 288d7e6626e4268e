# Bug 671: a round that was given up seemed to take ballots after an upgrade

2027-01-09. In force.

**How it showed.** A tester of the operator's tools gave up a round of 0.3.0, upgraded, and repeated the notices. `status` said "intake", and exited with 0.

**Cause.** Such a round is served as a finished one, which never says that it stands still. Its notices went whenever it left the memory.

**Fix.** A round of version 3 whose blocks have no ending says that its board has stopped for good. Notices are carried from one stay in memory to the next.

**Test.** `tests/cases/upgrades/bug_671_a_round_of_0_3_0_stays_given_up_after_an_upgrade.py`.

**Cost.** None. As the guide says, notices lapse when all nodes restart, so they must be repeated after the upgrade.
