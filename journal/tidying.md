# Reading the code as a newcomer, and checking licences

2027-01-04. In force.

## Logic that stood twice

A search for repeated lines found 39 pairs, nearly all of them lists of derives and other boilerplate. The real twins were the
same idea in other words, and turned up only by reading: the time of day (three times), making a receipt from a block (three),
the list of blamed servers (three), walking a round's outputs (three), the manifest's size limit, the roll's length, a majority
and 2T+1, and two structs with the same five fields. Each now stands once. Names that meant two things were changed; the worst
was *ledger*, which was both the board's file of blocks and the server's copy of the state machine.

Some twins stay on purpose:

- The tests' model of the cryptography, the played rounds of `conformance`, the simulation's watch and the rehearsal's judge
  each work out for themselves what they check. Sharing code with the system would share its mistakes.
- A liar cuts and stores its shuffle by itself, since it must get past the one-shuffle rule.
- Four loops ask one node after another, and differ in just what matters: whether they hedge, on what sign, and when they give up.

Others stay only because they were not worth a change: three crates pin their vectors with five lines each.

`parmix-lab bench` once timed a decompression in its own way, as a mean of 50,000, and the figures in this journal are of that kind. It now
takes a rehearsal's median of 15 readings, which a busy moment moves less.

## Licences

`cargo-deny` is the usual tool, but a fresh machine would have to compile it, and it knows nothing of npm or Python. So
A script of ours, which `cargo-deny` has since replaced, reads what the packages of all three declare, and evaluates each SPDX expression against a short list of
permissive licences. It found nothing to refuse among 395 crates, 3 npm packages and 9 Python packages. It believes what a
package declares and reads no licence text, and it leaves out npm's tools for development, of which `axe-core` is under MPL-2.0.

That script has since made way for `cargo-deny`; see [the lab](the-lab.md).
