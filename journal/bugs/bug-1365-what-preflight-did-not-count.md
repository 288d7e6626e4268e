# Bug 1365: rounds took up to seven times the memory that `preflight` gave

2027-01-10. In force. Fixed in part.

**How it showed.** A tester of the limits played 6,000 questions. `preflight` gave 200 MiB, and a server took 1,423.

**Cause.** Each thread decoded 2,048 whole ballots at a time, and an answer of two bits takes 56 bytes as a `Ballot`. `Record::outputs` held a whole batch in that form. The estimate also had no term for the manifest, the tracks or the tallies.

**Fix.** Rows are decoded 65,536 answers at a time. The estimate counts the manifest's copies, each track and each count (`budget/form.rs`), and [the node's other rounds](bug-1429-rounds-that-mix-at-once.md).

We guessed the three constants generously, and then played these, with 2,000 ballots, two threads and a budget of 1 GiB:

| form | `preflight`, MiB | largest server, MiB |
|---|---|---|
| 6,000 questions | 248 | 141 |
| 15.3 MiB of statements | 352 | 245 |
| 100 questions of 1,000 options | 339 | 182 |
| 1,000 options, all ranked | 216 | 113 |
| comments of 1,880 bytes | 208 | 130 |
| 1,000 regions, with results for 200 common options | 280 | 121 |
| the same with 234, local questions and nine servers | 397 | 234 |
| the same with 1,000, on four servers | 463 | 189 |
| 1,000 regions with 246 candidates each | 673 | 505 |

**Cost.** `Record::outputs` may give a batch in several pieces. `preflight` asks for more than it did.

**Tests.** `a_long_questionnaire_is_counted_a_few_ballots_at_a_time` measures the peak of allocated bytes. The tester's case is in `tests/cases/timed`.

**Left.** P63 still names no machine. A node without `memory_mib` sizes its caches for 2 GiB, so 1 GiB holds only where the node is told so, or its machine or cgroup is that small. The 2.4 million were not played again.
