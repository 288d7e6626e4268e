# Both counters against a model of the guide

2027-01-09. In force.

`stv/tests/rulebook/guide.rs` was written from `docs/elections.md`, before its author had read the specification's rules or either counter. It has both methods. Three tests hold the Rust counter and the second verifier against its winners.

It found [bug 845](bugs/bug-845-a-candidate-with-no-seat-from-the-start.md) at once. Two things then had to come from the specification, to which the guide leaves the exact rules:

- Nobody wins if all ballots are blank.
- Meek's rounding. With two seats and the ballots A; B, C; B, C, exact numbers tie A and C. The reference rule's quota is 10⁻⁹ higher, so B passes on that much less, and A wins with no lot.

Every numbering of the candidates is tried, so one lot stands for all. CI takes every election of up to three ballots with four candidates standing, four with three, and six with two. The second verifier counts one in 211 of those. Samples cover six ballots, and larger elections full of ties.
Four candidates and six ballots are still 2 × 10¹⁰ elections, and **that whole run has not been made.** [The guide for contributors](../CONTRIBUTING.md#slower-checks) has its command.
