# Bug 1381: lapsed notices of giving up let a successor end an open vote

2027-01-10. In force. Fixed.

**Found** by a tester of the operator's tools. A majority gave a round up, the absent nodes came back, and all restarted. The vote went on and gave receipts. `propose --new-register` then passed, and the round got neither a result nor an abort.

**Cause.** Two truths. People saw the notices in memory, and a node judged a successor by the file `given-up`, which nothing took back for a day.

**Fix.** The file now only mirrors what the node shows. It goes when the node starts, and whenever the running round has no majority of notices. It changes under the lock under which a node signs. A stopped node still has it, which `hand-over` needs.
The other way was to load the notices from the file at a start. Then nobody could be rid of them for a day, while members were told that a running vote was given up.

**Cost.** Bodies that restart all nodes between `give-up` and the successor must give the round up again, as the guide already said.

**Tests.** `a_round_whose_notices_have_lapsed_holds_a_node_back_again`, and `tests/cases/*/bug_1381_*`.
