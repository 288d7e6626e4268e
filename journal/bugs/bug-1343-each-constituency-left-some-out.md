# Bug 1343: a chair's "in each constituency" left some out

2027-01-10. In force. Fixed.

**Found** by a tester of the chair's commands. A series allowed a majority in two of three constituencies. The chair called a motion that needed one "in each constituency". The third voted 0 to 4, and it was carried.

**Cause.** "Each" was expanded to the colleges that happened to exist. The guard against that was where a plan makes its colleges, which a chair's call does not pass.

**Fix.** The guard is in `colleges::motion`, the one function that reads a rule. It refuses "each" if a constituency is in no college, and "each constituency" if two share one. `chair call` prints the rule.
The same reader now takes capitals and a final full stop, as the console's own menu writes them. A title may end in a stop too, so both readings are tried.

**Cost.** None.

**Tests.** `bug_1343_a_motion_for_each_constituency_needs_each`, `a_majority_in_each_leaves_no_constituency_out_and_merges_none` and `capitals_and_a_full_stop_change_no_rule`.
