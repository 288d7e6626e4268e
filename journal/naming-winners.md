# Naming the winners of a ranked question

2027-01-05. In force, but `seats` is now part of a question's [rule](declaring-the-outcome.md), and [our own count](bugs/bug-14-reference-rule.md) has replaced the library. [The rulebook](the-rulebook.md) adds the Scottish count.

**The problem.** The result gave first preferences and a BLT file, so an organiser needed a second program to learn who had won.

**The rule is Meek's method,** since it does not depend on the order of ballots or of transfers, and since `stv-rs` counts it. That library
is kept up, has a licence that we can ship, and aims to match the Droop program stage by stage. The other Rust libraries that we found were last
released between 2018 and 2021, or count only the Australian Senate's rule. It costs us `regex`, `num` and `env_logger` in `parmix`, so it has a crate of its own that no
verifier needs. We use its arithmetic on big integers, since its 64-bit one panics on overflow.

**Winners are not in `result.json`.** Putting them there would make every verifier implement Meek's rounding, and put a count that may be long between
the cutoff and the result. They follow from the rankings, which are verified. A node counts when first asked, once.

**Ties go by lot.** The library's default excludes whoever is listed first, which lets the organiser choose the loser. A lot from the round's id alone
could be ground by the organiser too. Ours also hashes the first preferences, which nobody knows before the count. That was not enough, since a tie has few
likely counts, so it now [takes in the coin](bugs/bug-53-the-organiser-arranges-the-lot.md) too.

**Checked** against `meeks-prf-js`, which implements the Proportional Representation Foundation's reference rule and shares nothing with the library.
It reads our BLT files. On 6,000 random elections, a third of them small enough to be full of ties and a third with millions of ballots, the two elected the same
candidates every time. With the lot reversed they disagree, so ties are really compared. `make test` repeats the first 150.
We had expected disagreements, since the library follows Droop's parametric rule and not the reference rule word for word.

**Not measured:** a count with a million distinct rankings. The library asserts its invariants, so a panic in it becomes an error that points to the BLT file;
no election that we tried caused one.
