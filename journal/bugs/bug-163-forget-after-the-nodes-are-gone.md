# Bug 163: `forget` kept the issuer's secret after `finish`, once the nodes were gone

2027-01-06. In force for the letters. For the desk, [bug 588](bug-588-forget-on-silence.md) replaces it: with no node up, that takes `--everything`.

**How it showed.** A tester of the operators' tools stopped the nodes after `finish` had passed. `forget` then kept `issuer.secret`, and said to run `finish`, which breaks P70.

**Cause.** Until the latest cutoff, only the nodes' word showed that the vote was over.

**Fix.** A `result/result.json` of this very round shows it too. `finish` writes that only from a record that has verified. `forget` still asks first.

**Test.** `tests/cases/proposals/bug_163_forget_needs_no_node_after_finish.py`, which also tries another round's result.

**Cost.** None.
