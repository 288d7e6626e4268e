# Bug 678: `preflight` failed every server that had a new proposal

2027-01-09. In force.

**How it showed.** A tester of the operator's tools ran it just after a proposal, as the guide advises, and read that the round secret was lost.

**Cause.** It asked for the secret that the node may use, and there is none before the approval.

**Fix.** It compares the secret's file with the manifest, as `approve` does before a backup.

**Test.** `tests/cases/proposals/bug_678_preflight_passes_on_a_new_proposal.py`.

**Cost.** None.
