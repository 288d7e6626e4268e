# Bug 1428: a quorum's wrong clocks

2027-01-10. In force. Open.

**Who found it.** The models.

**How it shows.** If a quorum's clocks are wrong alike, the cutoff or an embargo moves with them. No fix is possible.

That is more faults than parmix tolerates. Four liars and a lost journal can also undo receipts.

**Cause.** Nodes have no other source of time than their clocks. A quorum that agrees cannot be told from one that is right.

**Left to try.** Nothing.

Expected to fail: `bug_1428_*`.
