# Reviewing what a correction inherits

2027-01-09. In force.

A short review of [inherited marks and withdrawals](what-a-correction-inherits.md): a reading of the rules, and two cases that were run once each on five real nodes. They were not kept as tests.

**What held.** A mark that an old copy of the folder made while the correction waited was inherited, also after three servers were restarted. That member's code and a second paper were refused. So were another marked member's move and reissued code.
A member who was moved between an abort and the rerun could not vote online.

**What broke.** A marked member who was revoked and added again between an abort and the rerun got a receipt online, while holding a paper. That limit was known, but it is easier to reach than it seemed:
the console's help desk has no move, and told a clerk "to move them, revoke and add them". It stays open, as [bug 550](bugs/bug-550-a-mark-lost-by-a-revocation.md). Until the rerun is approved, use `parmix issuer move`.

**The changed tests** in the guides' `model.rs`, `reruns.rs` and `rulebook.rs`, and in the core's `leaders.rs`, `seeded.rs` and `sharing.rs`, were read. None is weaker for the new rule.

**Not tried:** withdrawals on real nodes, two issuers, lying leaders, load, and either verifier on such a record. The change to the simulation's model was not read.
