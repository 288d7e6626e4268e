# Bug 657: a used-up quota sent the rest of the roll to the post

2027-01-09. In force.

**How it showed.** A tester of the mail ran a mailing again while Exim's hourly quota lasted. It exited with 0, and wrote letters for 15 good addresses.

**Cause.** A new run's probe was the sender's own address, which the quota spared.

**Fix.** By [the new rule](../whose-fault-a-refusal-is.md), the sender's domain speaks for no other.

**Cost.** See that entry.

**Tests.** The case `bug_657_*`, and `a_quota_that_spares_some_members_domains_blames_no_other_member`.
